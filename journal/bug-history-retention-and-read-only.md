# A full history failed queries, and a read-only one stayed so (T29-6, T29-7)

An independent tester found both on real processes.

## T29-6

With 1 GiB of rows, retention held the history's lock for over 1 s every 30 s, and for 5 s at an eviction. `call history` then failed with "its disk does not respond", and the monitor was `not-ready`.

Retention now deletes and scans 1,000 rows at a time. Between two steps it releases the lock and restarts the stall timeout. One step per write was dropped: at the size limit it would
have evicted events before its scan had reached the names of calls without events.

The test is `HistoryTest.RetentionPausesAfterEachThousandRows`. The tester's script now has no failure in 564 commands, of which the slowest took 0.1 s. **Cost:** 1 ms per step. New events
wait until the retention ends, as before. The `VACUUM` after a lower `--retention-mib` still blocks queries.

## T29-7

SQLite opens a file that it cannot write as read-only, and the connection stays so after `chown`. The monitor now opens the file again after `SQLITE_READONLY`. The test is
`HistoryTest.FileThatWasReadOnlyAtTheStartIsWrittenAfterItsRepair`, and the tester's script passes. No cost.
