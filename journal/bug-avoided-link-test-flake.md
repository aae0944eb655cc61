# `test_loss_of_an_avoided_link_has_its_ratio_duration_and_calls` failed once (not reproduced)

No output of that failure exists. 280 repeats on a loaded machine all passed, with ratios of 4.2 to 5.8% (limits 3.5 and 6.5) and durations of 22.7 to 25.7 s (limits 22 and 28).

Stopping the test's own process, which runs the proxy and the clients, for 0.3 or 0.8 s passed 6 of 6. For 1.5 s it failed 3 of 3, on correct `unreachable` rows.
The proxy's random loss is the other candidate: an avoided link loses only 2.5 datagrams per second, so by calculation about one run in 500 misses a limit by chance.
Dropping every 20th datagram would remove that, but changes the test's workload, and was not done.
