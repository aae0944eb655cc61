# T40-3: a muted or idle member applies a change late after its transport fails: open

**Found by** an independent tester: 3.1 to 5.2 s if its tunnel's gateway is paused, and 6.6 to 10.2 s if its UDP becomes blocked.

**Cause.** The search for another transport starts only once the client has lost its relays, and an idle client checks them every 10 s.

**Options,** none tried. To meet 2 s, every idle client would have to ping about twice per second, which exceeds its budget of one datagram. Pings only in tunnels would cover the paused gateway,
but each stall of TCP would then start a search.

**Test.** `test_member_without_tracks_learns_of_a_join_after_udp_is_blocked` is expected to fail.
