# T39-2: a restore beside the crashed nodes' logs lost calls that the backups held

**Found by** an independent tester. All nodes crash, and each gets its backup of `directory.sqlite` while its later write-ahead log stays. 74 to 80 of 100 calls were lost with their kicks.

**Cause.** SQLite applies any valid log. The scan ended at the first page that did not fit, and the rebuild replaced the intact file with that part.

**Fix.** If the records are incomplete with the log and complete without it, the node takes the file's, and discards the log. A damaged log cannot cause that, because its frames have checksums.

**Test.** `FileThatIsRestoredBesideALaterLogKeepsAllItsRecords` read 16 of 100 records without the fix. The tester's script loses 0 of 100, in one run.

**Cost.** A damaged file is read twice.
