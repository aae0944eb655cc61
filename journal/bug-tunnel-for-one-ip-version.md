# T31-5, T31-6: a client whose only relay of its IP version dies: open

**Found by** an independent tester. In 4 of 6 runs the client opened no tunnel (T31-5). After a tunnel, its uplink was listed as `unreachable` for 24 s or more (T31-6).

**Causes.** On UDP, any node's answer ends the search for a tunnel, also a directory node's. The client returns to UDP without closing the attachments that only the tunnel reaches: the verdict appears if its primary relay is one of them, and not if only its backup is.

**Options,** none tried. Counting only relays' answers would make every client open tunnels during an outage of all relays, so it needs a bound. Returning only when the primary answers on UDP would
avoid the verdict, but keep such a client on TCP for the whole call.

**Tests.** `TunnelsToRelaysIfOnlyTheDirectoryAnswersOnUdp` and `test_return_to_udp_blames_no_uplink` are expected to fail.
