# T39-2: a restore beside the crashed nodes' logs lost calls that the backups held

**Found by** an independent tester. All nodes crash, and each gets its backup of `directory.sqlite` while its later write-ahead log stays. 74 to 80 of 100 calls were lost with their kicks.

**Cause.** SQLite applies any valid log. The scan ended at the first page that did not fit, and the rebuild replaced the intact file with that part.

**Fix.** If the records are incomplete with the log and complete without it, the node takes the file's, and discards the log. A damaged log cannot cause that, because its frames have checksums.

**Test.** `FileThatIsRestoredBesideALaterLogKeepsAllItsRecords` read 16 of 100 records without the fix. The tester's script loses 0 of 100, in one run.

**Cost.** A damaged file is read twice.

**Open (T41-2), also in 0.4.0.** Another tester lost 40 of 40 calls beside the log of a database that had started empty. That log holds every page, so the records are complete (`KnownIssueLogOfAnEmptyStartReplacesARestoredFile`).
No fix was tried, for lack of time to test a change of every start. A random id in the file's header would find only a log that holds the header page. The id would have to be in the `head` row, and be read without the log before the file is locked.
