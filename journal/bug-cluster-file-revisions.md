# A revision named several cluster files (V22, V23, V24, V25, V26, V27, review bugs 5 and 6)

**Found by** independent testers on real processes, and by a design review (bugs 5 and 6). A later tester added O2 to O5: two first applies
erased each other, a gateway with a relay's name aborted, an applied file had the cluster's revision with other content, and `fetch` went back.

**How it showed.** `restore` exited with 0 and left nodes that could not restart. `apply` erased another operator's site. `reload` succeeded for a
file that it ignored. A registration undid a copied change. A late deregistration removed a running relay, and restarts changed relay ids.

## Causes and fixes

| Cause | Fix |
|---|---|
| Files and the directory both issued revisions, and the higher number won. | A file names its base (revision and digest). A node runs the stored file plus the edits of its own, until a directory node has stored those. |
| `apply` named only a revision, and took "nothing is stored" from an earlier request. | It names the base's digest, or "none". The directory compares that with a linearizable read. The result is written back to the operator's file. |
| A restarted node reported revision 0. | It reports what its disk has, as unconfirmed. That was committed once, so followers take it without a majority. |
| A node wrote a file before it checked it. | It writes after its reload has accepted the file, or if only a restart is missing. At its start it asks the directory. |
| A step's reversal was checked against the running file. | It needs every answering directory node to have refused the step. |
| A restore installed the backup's file. | It installs the latest known one, with the running directory nodes' part. |
| A queued request had no deadline and no base. | It counts only while its sender repeats it. A deregistration shows the secret of the process that registered. |
| Every stop gave up the relay's id. | The directory reserves it for that name and site. That also ends the reuse above revision 4,095. |
| An unparsable stored file threw past the batch. | Registrations are refused with the cause, and `apply` replaces it. |

## Options

| Question | Option | Result |
|---|---|---|
| Where a file names its base | A TOML key | Nodes and clients of 0.6.0 refuse unknown keys. |
| | Nowhere; the node's previous file is the base | After `fetch`, the removal of a registered relay looks like no edit. |
| | **A comment** | Chosen. A file without it has to have a higher revision and every relay and gateway. |
| A copy whose base has changed | Refuse it | The registrations that wait for a majority would beat every copy made during the outage. |
| | **Merge it** | Chosen. The stored file lists the last 64 merged copies, or a node that was down would repeat an undone edit. |
| Storing copies before the first `apply` | Always | Not built: a cluster that uses only copies would lose the right to move a file back. |
| What an unconfirmed answer has | The accepted register | It may never have been committed, so no node could follow it. |
| A late request | A deadline from its arrival | A paused node reads it from the socket after the pause. Only a repetition proves that the sender was there. |

The seeded test found a fault in the first version: a node that had never followed the directory accepted a fetched and edited file, and lost its
edits if a registration came first.

## Tests

`tests/e2e/test_cluster_file.py`, whose tests fail on 0.6.0; `copied_file_test.cc` (seeded, on the real files) and `config_service_test.cc`.
`models/cluster_file.pml` has no counterexample, and has one with each of five rules of 0.6.0, three of which are V23's. It was written after the fix.

## Cost

- A node's start waits up to 0.7 s for a directory node that does not answer. A registered node registers at every start, which is no new revision.
- A data directory has one more file, `merge-base.toml`. The stored file has up to 16 bytes more per registered or removed node.
- A starting node trusts its admin token or gateway key for the file, as a registering one already did.
- `status` fails while the operator's file has edits that no node runs.

## Still open

A restore asks up to 32 relays for a later file than the backup's. If it reaches none, they stay stale until the operator installs their file on a directory node.
Letting relays offer it later was rejected: that would undo what was saved since the restore.
A registered node does not find directory nodes that have all moved until it restarts with their URLs.
