# Baseline

Commit `d379baedcaca`, tagged `baseline`. It is the first commit on which both `make demo` and
`reference.json` were run and passed.

**Main number: 268 participants per relay core** (268, 260 and 270 in three runs), with delivery 1.0 and
an added delay of 8.9 ms at p99. Measured on a 32-vCPU AMD EPYC VM that ran nothing else, with
`listcast-lab run` on `reference.json` without its fault and its attribution check.

The baseline already batches, since the wire format was designed for it. An earlier commit, `abcce38`,
carried real calls but failed the reference workload in three of three runs (delivery 0.960 to 0.991, p99
17 to 23 ms): its relays had one worker. See `relay-threads.md`.
