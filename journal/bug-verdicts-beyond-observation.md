# Verdicts claimed more than a relay had observed (P7)

**Found by** 80 of the simulator's 100,000 seeds from 7,000,000 in release 0.5.0, and three expected-to-fail tests. The seven `unreachable` seeds had not been traced. Printing every link sample showed two causes.

| Verdict | What was observed | Fix | Test |
|---|---|---|---|
| `congestion` of a downlink, 73 seeds | The relay's queue dropped video; the link dropped nothing. | The hop is `client_queue`. The delays of both directions are evidence, and no longer select a hop. | `sim.seed_3009037`, `VideoThatWaitsFor*` |
| `unreachable` home link, 4 seeds | A queue of 1 s filled. The real silences of the uplinks were 0.56 to 0.98 s: "1 s" was two samples. | A silence needs missing datagrams, or must outlast a full queue and a retry. | `ShortSilenceIsAnOutageOnlyIfDatagramsAreMissing` |
| `unreachable` relay link, 3 seeds | The neighbor sent nothing for 8 s, because nobody asked it to. | See "A suppressed keepalive". | `UnansweredFeedbackDoesNotSuppressTheKeepalive` |
| `congestion` of the queue to a free link, seed 9107622 after the fixes above | Replayed drop notices had 10 ms to live, and were held for 20 ms. | No hold outlasts a record's lifetime. | `sim.seed_9107622` |
| The clean direction beside 85 to 97% loss | The neighbor was idle, or had heard one notice. | See "The direction of an outage". | `HeavyOneWayLossDoesNotListTheCleanDirection` |
| No `slow` beside a client in a container | All round trips had risen. | That is `slow` on `all_relay_links`. The bound by clients' round trips and its exemptions are gone. | `ClientInAContainerDoesNotHideTheDelayOfItsHost` |

## A suppressed keepalive

A relay measures an avoided link with 50 feedback frames per second. Pending feedback never asked for an answer, and restarted the keepalive timer. If the link's initiator sent them,
the responder stayed silent: the initiator got no loss report, and its session expired every 8 s. Pending feedback now asks once the keepalive is due.

## The direction of an outage

Silence proves a dead direction only if the peer must have sent something. Runs of 180 s with a false direction, of 400 (200 seeds, either end lossy):

| Rule | Runs |
|---|---|
| Notices are answered, and three answers in a row replace the "I hear you" flag. The silence must outlast the peer's own timeout, computed here. | About 69 |
| Also: a relay sends a keepalive after 1 s beyond the idle interval, and a peer counts as active only after 1 s of echoes. | 0 |

The first rule guessed the peer's timer, which restarts at every datagram that it hears and uses its own round-trip estimate (up to 1 s after a lossy handshake). The keepalive makes the pause a bound instead.
In one of the 400 runs the lossy direction's session never failed for 1 s, so it had no `unreachable` verdict.

An independent tester still saw the clean direction listed on real processes, behind a UDP proxy: in 9 of 12 runs when repeated. Notices were sent to, and accepted from, only the advertised address, while the session
had another. They now use the session's address too: 0 of 12 runs (`OneWayOutageBehindANatDoesNotListTheCleanDirection`).

**Rejected.** One row without a direction: a 0.5.0 monitor needs `from`, and a row with `from` and a flag still reads as a dead direction.
Only raising the threshold for home links: a link that is dead for 1.5 s must have a row. It now gets one when the gaps show.

## The simulator's check

A `client_queue` verdict needs at least as many drops as it reports in that client's session, read below telemetry, and a fault or a queue on the home link. The old check compared no count.
`slow` on a relay no longer passes for a network rule, and `all_relay_links` needs a fault on every link. The rules for `loss` and `unreachable`, and `lab/check`, are unchanged.

That count was itself wrong in seeds 13024816 and 14016883, whose verdicts were correct. The check took a fall of the counter for a new session, and so missed a new session that had
already dropped more than the old one. In the first seed one session dropped 2 records at 1.5 s, and its successor 9, 2 and 14 from 10.5 s. The relay reported 25. The check counted 2, 7, 2 and 14,
and failed when the first two left its memory of 20 s. The second seed has 1, then 2, 1 and 1. Printing the session ids showed it, and the check now compares them.

**Cost.** A dead home link is listed about 0.7 to 1 s later (from the thresholds, not measured). A link between relays with different keys is listed a few seconds later, and each outage notice has an answer.
`slow` on `all_relay_links` also appears for a site's bottleneck, if no other relay shares the site.
