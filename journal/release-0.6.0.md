# The checks of release 0.6.0

The product's code was frozen at `9603a608`. Later it changed only by two copies of misaligned fields, which UBSan found in the fuzz targets of the new directory messages.

| Check | Result |
|---|---|
| 100,000 seeds from 40,000,000, on `4be16b96` | 20 failed, among them one each of P1, P2 and P7. [P7's](closing-sessions.md) is fixed; [P1's](bug-join-outcomes.md) and P2's are known issues. |
| 100,000 seeds from 60,000,000, on the frozen code | 19 failed, none of them P1 to P4 or P7. The five with a gap that were tried on `4be16b96` fail there too, with the same gaps. |
| 20,000 seeds with gateways | One P5 gap of 1,013 ms, one fault of the lab's browser, and [one of the simulator](bug-simulator-reentered-a-sender.md) |
| The 170 scripts for the bugs of release 0.4.0 | 165 find the product right. Three show known issues (a reboot beside a dead node, a NAT rebinding without relays, an early SIGHUP). One [starts its clock before the first drop](bug-bursty-audio-loss-late.md), and one waits for a foreign disk that now needs an operator. |
| A fresh clone | `make demo`, `make package` with its tests, and the pip and arm64 builds pass. |

A batch of 100,000 without a P1 or P2 failure does not show that there is none: each known one occurred once in these 200,000 seeds.

**Constants.** The five folders were to end with fewer than 0.5.0's 398, and have 410. Merging four declarations of an unlimited rate removed three, and the shared directory sessions added three.
The excess is in `src/client` (87 against 74), whose data messages and handovers are new. The other candidates have equal values but different meanings, and replacing names with literals would only hide them.
