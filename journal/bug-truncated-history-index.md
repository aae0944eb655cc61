# T29-11: truncating `history.sqlite-shm` crashed a monitor

**Found by** an independent tester. The monitor died of SIGBUS at its next access. It is also in 0.4.0.

**Cause.** SQLite maps the index of its write-ahead log from that file.

**Fix.** The history uses SQLite's `unix-excl` VFS, which keeps the index on the heap. The file format is unchanged. The directory is no twin: its exclusive locking mode has the same effect.
`test_monitor_survives_the_truncation_of_its_files` truncates every file of the data directory.

On real processes the database, its log and both were truncated, before and after a restart. All six monitors kept answering and stored the next outage. Four found damage, two of them
only when they stopped, and then reported a gap.

**Rejected.** A rollback journal would keep outside readers, but they would block the writes, and every transaction would wait for the disk.

**Cost.** No other program can open the file while its monitor runs. No documented procedure does, but `test_dashboard.py` did, and now stops the monitor to insert its rows.
A truncated log is not noticed at once, so a crash before the next checkpoint can lose rows without a gap (from reading).
