# What the fixes cost the data path

`listcast-lab run reference.json` on an otherwise idle 32-core machine, alternately, three valid runs each.

| Commit | Participants per relay core | Worst gap at the relay failure, ms |
|---|---|---|
| ac5d09f | 240, 258, 268 | 403, 334, 520 |
| 46e8ded | 251, 270, 251 | 528, 460, 477 |
| ac5d09f, a day later | 213, 227, 244 | 353, 415, 453 |
| 3dfeae0 | 218, 229, 252 | 409, 338, 373 |
| ac5d09f, on the last day | 216, 260, 264 | 541, 349, 331 |
| 2e259f3 | 222, 253, 253 | 362, 477, 583 |

In the second comparison the host withheld up to 76 s of CPU time per run, less with each run, which favours the second of each pair.
The first run of ac5d09f missed the delay limit, with 10.16 ms. No cost is visible beside that noise.

In the third, the first run of ac5d09f missed the delay limit again, with 10.08 ms. A comparison just before it recorded only the surviving relays' cores: 3.25, 3.01 and 3.12 against 3.24, 2.95 and 3.00, with gaps of
282 to 349 ms against 351 to 437. Five of these six pairs favour ac5d09f, by up to 4%.
