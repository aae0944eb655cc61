# Two dead directory nodes delayed a node list by a whole interval (T31-2)

An independent tester measured up to 8.9 s on real processes, against 5.3 s. It is also in 0.4.0.

**Cause.** After its second timeout a client waited for its next poll, and could then draw the first dead node again.

**Fix.** Each client polls the nodes in its own random order, and tries five before it waits. Trying all 20 would keep up one request per second and client for 20 s of an outage.

**Test.** `PollingTest.EachDeadNodeDelaysAChangeByOneSecond`. **Cost.** At the start of an outage of all nodes, a client sends five requests in 5 s instead of two in 2 s.
