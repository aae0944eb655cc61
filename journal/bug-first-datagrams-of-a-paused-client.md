# T38-4: a client's pause just after its join was blamed on its downlink

**Found by** an independent tester, in 2 or 3 of 12 joiners that stopped for 2 s. It is also in 0.4.0.

**Cause.** A gap is excused if the reader has discarded datagrams since the previous one arrived. Before a session's first datagram that time was `kNever`.

**Fix.** It starts as the handshake's arrival time. `FirstDatagramsThatTheReaderDiscardsAreNotLost` fails without that. The fix costs nothing.
