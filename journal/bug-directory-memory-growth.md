# L2: a directory node's memory grew throughout the soak

- **Found by** `tools/soak.py --seed 11`, which is its only test: 36, 45 and 51 MiB in the three thirds.
- **Wrong guess.** A leak. heaptrack showed the live heap growing by only 0.11 MiB per minute, from ended calls and former members, which are bounded; the resident size grew by 0.9.
- **Cause.** `smaps` showed one growing malloc arena per HTTP worker. Each keeps the memory of its largest answer, and the answers to the monitor probably grow with the former members.
- **Fix.** The process uses two arenas. With the same seed the soak passes, with 31, 34 and 36 MiB.
- **Cost.** Threads share an allocator lock; that was not measured.
