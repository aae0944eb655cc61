# A starting node stored a difference that was no edit (B2 to B9 of the tester of the cluster file)

**Found by** an independent tester, on real processes, right after the [rework of the cluster file](bug-cluster-file-revisions.md).

**How it showed.** A directory node restarted, returned or was upgraded, and a saved site or gateway vanished in the whole cluster. `status` exited with 0.

**Cause.** A node took every difference between its file and some earlier file for an operator's pending edit. It checked neither that the earlier file
was the base, nor that the edit still held. The one check, of the revision, ran only in a reload. The rules are now in `select_config`, which a start, a
reload and a submission share. In doubt, a node runs the stored file, logs its own as not in effect, and fails `reload` with the cause.

| Find | The node's file | Fix |
|---|---|---|
| B2 | Older than its previous copy | Refused by its revision. With an equal one, by the order of the stored list. |
| B3 | Written by 0.6.0, without others' changes | The migration invents no base. The rule for files without one applies. |
| B4 | Replaced by a copy that the node missed | Refused if the directory has stored an operator's file of a higher revision. |
| B5 | Made from a revision that the node skipped | Refused, unless the stored file without its new nodes has the base's digest. |
| B7 | Of revisions that a restore lost | Refused if it lacks the last operator's file that the directory has stored. |

| Other find | Cause | Fix |
|---|---|---|
| B6: `apply` ignored the undoing of a copy | Only `reload` recorded what may have been copied, and only the last file. | Each editing command records its input and output, up to 64 files. |
| A twin of B4: edits that cancel out | `apply` saved nothing, so a returning node stored its copy of the first. | It saves a revision. |
| B9: a registered gateway was "listed by an operator" after a restore | The relays' later file has no records. | A gateway that is new in it counts as registered, unless a file was applied since and the operator's lists it. |

## Options

| Option | Result |
|---|---|
| B4: record each stored file's base | Another operator's file from the same base looks the same, and a `fetch` in between hides the relation. |
| B4: refuse at an equal revision too | Another operator's single edit would drop a copy that was accepted during an outage. |
| B5: `reload` refuses a file whose base the node has yet to get | A node follows up to 4 s late, and one that reaches no directory node could take no copy. |
| B8: remove the nodes that have left by `apply`, and then install the file of 0.6.0 | Tried. The merge gave relays other ids, and they stayed stale. |

## Tests

`copied_file_test.cc` and `test_cluster_file.py` have a test for each, which fails without the fix. The seeded test required every accepted copy to be stored, also by a node that skips
the base. That is B5: such a node cannot tell an edit from another operator's change. It was loosened to accept a reported refusal, until [the base could be restored](bug-copy-without-its-base.md).

## Cost

A copy needs a `fetch` first if another operator has stored a file of a higher revision. Undoing a stored edit by copy needs a higher revision.
A gateway's key can replace a stopped gateway that another operator listed between a backup and its restore.
A gateway whose record a restore has lost can still deregister only from its own address, since every gateway has its key.

## Still open

B8: relays of 0.6.0 cannot give a restore their file. That and three narrower cases of B4, B6 and B7 are in docs/known-issues.md.
A gateway that registered under 0.6.0, or before a revision that a node of 0.6.0 saved, has no record either; it needs `remove-gateway` before it moves.
