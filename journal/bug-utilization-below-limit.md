# A full gateway reported a utilization just below its limit

**Found by** `test_gateway_at_its_connection_limit_counts_as_fully_loaded`, which failed on 20 CPUs with 0.8499999999999999. A rule that scales at 0.85 would not have fired.

**Cause.** Each full thread reports exactly 0.85, and their sum divided by their number rounds down for some numbers of threads.

**Fix.** A running mean, which is exact for equal values. It costs nothing.

**Test.** `GatewayStatusTest.UtilizationIsTheMeanOfTheThreadsAndExactAtTheLimit`, for 1 to 64 threads, fails without the fix.
