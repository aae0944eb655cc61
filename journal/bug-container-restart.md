# V20 (J40): a new container counted as a reboot

**Found by** a review of the documents, and shown by an independent tester with new IPC namespaces. One dead node and one restart blocked every shard. Copied files on all nodes looked like a power loss, and lost a kick.

**Cause.** The restart marker is in System V shared memory, which ends with the container. Only the data directory outlasts that, and a file in it is copied with the rest.

**Fix.** A node whose segment is the first of its namespace also writes the marker to a file, and a new container reads it. The file counts only with what a copy lacks:

| Check | It excludes |
|---|---|
| The kernel's boot id | A reboot |
| The inode's birth time is the stored one. The file is created anew every second. | Any copy, also over the existing files. Such a disk is marked as damaged. |
| Neither the file nor its directory has changed since the stored time | An original that was moved aside while the node used another disk |
| Its page is cached (`mincore`) | A block or file system snapshot, which keeps all inode times, and needs a remount |

A file that fails the last two only makes the node recover, as before.

| Other option | Finding |
|---|---|
| Store the database's own inode times | They change in each transaction before the marker can, so most kills under load would look like copies. |
| The inode number | A file system may give the number of a deleted file to the next one. |
| Treat a changed owner as a copy | Kubernetes sets it at each mount, which would stop a directory of one replica. |

**Tests.** `ContainerTest`. Its restart and both copies failed on release 0.6.0. The other two cases guard the new file. They use IPC namespaces and a dropped page, not a container engine or a real snapshot.

**Cost.** Two small writes per transaction and a file creation per second, none of them synced. Moving the current files of most replicas at once by a copy, in containers, stops their shards unless the marker files are deleted.
A node that returns to an earlier volume that stayed mounted and untouched, or to a snapshot whose marker file another program has read, is like a [machine restored with its memory](bug-memory-restore.md): only its peers notice.
