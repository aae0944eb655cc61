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

## Options

| Option | Result |
|---|---|
| B4: record each stored file's base | Another operator's file from the same base looks the same, and a `fetch` in between hides the relation. |
| B4: refuse at an equal revision too | Another operator's single edit would drop a copy that was accepted during an outage. |
| B5: `reload` refuses a file whose base the node has yet to get | A node follows up to 4 s late, and one that reaches no directory node could take no copy. |

## Tests

`copied_file_test.cc` has a test for each, which fails without the fix. Its seeded test required every accepted copy to be stored, also by a node that skips
the base. That is B5: such a node cannot tell an edit from another operator's change. It now has to store the edits or report the refusal.

## Cost

A copy needs a `fetch` first if another operator has stored a file of a higher revision. Undoing a stored edit by copy needs a higher revision.
