# T39-2: a restore beside the crashed nodes' logs lost calls that the backups held

**Found by** an independent tester. All nodes crash, and each gets its backup of `directory.sqlite` while its later write-ahead log stays. 74 to 80 of 100 calls were lost with their kicks.

**Cause.** SQLite applies any valid log. The scan ended at the first page that did not fit, and the rebuild replaced the intact file with that part.

**Fix.** If the records are incomplete with the log and complete without it, the node takes the file's, and discards the log. A damaged log cannot cause that, because its frames have checksums.

**Test.** `FileThatIsRestoredBesideALaterLogKeepsAllItsRecords` read 16 of 100 records without the fix. The tester's script loses 0 of 100, in one run.

**Cost.** A damaged file is read twice.

## T41-2: the log of an empty start, also in 0.4.0

Another tester lost 40 of 40 calls beside the log of a database that had started empty. That log holds every page, so the records were complete.

**Fix.** The `head` row of a new database has a random `creation_id`. Each start with a log reads it from the file alone, before the file is locked, and takes a log with another id for incomplete.
An id in the file's header would find only a log that holds the header page, and `VACUUM` can renumber a random row id.

**Test.** `LogOfAnEmptyStartDoesNotReplaceARestoredFile` read the log's record without the fix. `OwnLogIsAppliedBeforeAndAfterTheFirstCheckpoint` guards plain crashes.

**Cost.** Two columns, which 0.4.0 ignores. Two databases that 0.4.0 created have no ids, and are not told apart.

**T46-1, a regression of that fix.** One flipped bit in the file's id made a node discard its own log, which lost 10 of 10 calls with one replica. The id is now stored twice, and copies that differ decide nothing
(`DamagedHeadRowInTheFileDiscardsNoLog`, which failed before).

**Open (T46-3).** The tester confirmed the limit of two databases of 0.4.0: 40 of 40 calls (`KnownIssueLogOfAnEarlierReleaseReplacesItsRestoredFile`). Not tried: adding the id to an old database at its first start, which
would still leave a log that 0.4.0 wrote.

**Fix of T46-3.** Without a creation id, the node's own record is read with and without the log. A log of the same database never lowers the durable position, and knows one of the file's lineages.
Otherwise the node refuses to start, and changes neither file. Discarding the log would be wrong if every peer has rebooted five times since the last checkpoint, which also leaves no common lineage.
`LogOfAnotherDatabaseIsRefusedAndChangesNothing` fails without the check.

## V20 (J10): two databases that release 0.4.0 created

An independent tester showed that check's limit: a log with a higher position, on a node without peers, replaced a restored file, and a kicked token joined.

**Fix.** The first start rewrites a database without a creation id, so every later copy and log has one. The rewrite is atomic, because adding a column would leave the node's own log with an id beside a file without one.
Files that 0.5.0 or 0.6.0 left without an id are also compared by their directory ids.

**Tests.** `LogOfAnotherUpgradedDatabaseIsDiscarded` and the third case of `LogOfAnotherDatabaseIsRefusedAndChangesNothing` failed before. `UpgradeKeepsTheDiskCurrent` guards the rewrite. **Cost.** One rewrite of such a database.

**Limit** (`KnownIssueLogOfRelease040WithAHigherPositionIsApplied`). If earlier releases wrote both the file and the log, without different directory ids, the log passes if its position is higher, and its node has no peers or knows the same lineages of them. In the second case those peers kept their disks.
