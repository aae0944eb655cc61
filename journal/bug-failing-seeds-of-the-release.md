# Open: 97 of 100,000 fresh seeds fail at 2e259f3

**Found by** the release's long run, from seed 7,000,000. None of these was traced to a line of code, and no fix was tried: the code was frozen.

| Check | Seeds | What is known |
|---|---|---|
| P7, `congestion` of a downlink | 73, such as 7000758 | In the 15 such seeds that were traced in another range, the downlink was full and the relay dropped video for it. The check also wants a fault in the uplink, and was not loosened. |
| P7, `unreachable` | 7009245, 7026286, 7049004, 7064341, 7075993, 7082934, 7089047 | |
| P5 | 7005576, 7032969, 7057582, 7061796, 7072295 | The first four follow a step of 60 to 125 ms in a relay's delay. In the first, the sender's target falls to 100 kbps. 7005576 and 7057582 fail at 9affd80 too; 7032969 and 7061796 do not. |
| A site's fault | 7060523 | It follows a cut between two sites, and passes at 9affd80. |
| C5 | 7014390, 7073439, 7083175 | 1.006, 1.23 and 1.10 times an uplink of 1 Mbps |
| Q5's delivery | 7023803, 7027674, 7055746, 7076033, 7082970, 7095731 | |
| P8's delivery | 7096146 | One audio packet of 520 |
| Q4 | 7031182 | Two moves 0.9 s apart; it fails at 9affd80 too. |

`tests/sim/CMakeLists.txt` expects one seed of each kind to fail.
