# P2: changes that no member of a call could fetch

Figures are simulated.

## All members are on a gateway that alone lacks the directory

**Problem.** Members gossip rosters, so one with the directory is enough. If there was none, a kick or the end of the call waited for the partition's end, and a join that ended within half a second
took 2.3 to 3.0 s (gateway seeds 408802 and 409336). [An earlier fix](bug-gateway-cut-in-one-direction.md) covered only leaves, which the leaver announces.

| Option | Assessment |
|---|---|
| The gateway pings the directory, and its browsers move | Not built. Detection within 0.5 s costs each thread 2 to 5 pings per second and node, which is more than all polls. A full outage would start a search with four WebSockets in every browser, and a search takes up to 2 s. LiveKit's clients have none. |
| The gateway asks through another gateway | Needs the same detection. |
| The replica attaches to a relay, with a ticket that it issues to itself | No new relay code, but a handshake per call, and an attachment that telemetry would report as a member. |
| **The replica hands the signed roster to the member's relays** | Chosen. It costs nothing until a change is unconfirmed, moves nobody, and also serves SDK clients. |

The replicas already ask relays about silent members, and a member already stays attached to one of its saved relays. The notice is encrypted with a ticket key, because a roster has names and addresses.
A removed member is not in the roster, so its departure now keeps its three relays, and it gets only the removal proof. The replicas that it watches send after 1 s, and all after 1.6 s.

**Failed first version.** It sent every roster to every unconfirmed member. Three relays and several replicas then put unpaced copies of a 25 kB roster on a 2 Mbps downlink, and
`KnownIssueBurstOfTheLargestRostersAppliesLate` went from 2.5 s to 34 versions behind. A relay now passes a roster of several datagrams only to gateways.

**That was too narrow.** An independent tester found that SDK members which had all lost the directory never got a roster of over 1,100 bytes, so a muted member stayed audible (1,000 of 1,000 packets). The restriction now holds only while a member has the roster, and so can
pass it on. `CallWithoutDirectoryGetsARosterOfSeveralDatagramsThroughItsRelays` fails without that. The cost is unpaced copies on the home links of such a call, twice per change.

**Tests.** Both seeds pass, and fail as before with only the notice disabled. `CallWithoutDirectoryLearnsOfAKickAndOfItsEndThroughItsRelays` has the kick and the end. The other client tests drop the notices, which would
hide a failure of the gossip.

**Left.** A directory that reaches neither the gateway nor its relays, or relays of 0.5.0.

## A NAT rebinds while the relays are being given up (seed 13001913, 2.04 s)

Without a relay, only a keepalive to the directory reveals a new address. Its timer started when the last relay was given up, 1.07 s after the cut, and ran a whole interval of 1.62 s. The first keepalive now
follows after one round trip, unless a direct session is responsive: that session's own failure already triggers it.

**Wrong first try.** Sending it at once gave that member the change after 0.55 s. But the one extra datagram changed the result of seven seeded tests of rate control, in both directions.
`MemberThatLosesItsRelaysAndItsAddressTogetherAppliesAChangeInTime` fails without the fix.

**The same for a muted member** (seed 40074243, 2.12 s). Its relay is checked every 1.1 s, an idle session fails 0.8 s later, and the standbys took another second: up to 3.5 s in a unit test. The keepalive now leaves when
all relays are silent, which gives 2.4 s. Meeting 2 s needs it at the first missed check. Every muted member of a lost site would then send one within 1.1 s, which raises the directory's rate by about two thirds (arithmetic) and breaks C4.
