# An accepted copy of the cluster file was never stored (the rest of B5)

**Found by** the seeded `AcceptedEditsAndRegistrationsAreAllStored`. An independent review found that the test had been loosened to accept this outcome.

A directory node that lags takes a copy made from revision 3, and `reload` succeeds. Another node stores its own edits as revision 4, and the first follows that. It has never seen
revision 3, so it cannot tell its copy's edits from the other's. It dropped them, and said so only in its log and in `status`.

| Option | Why not, or why |
|---|---|
| Merge from the node's older file | It repeats edits that have been undone. That was B5. |
| `reload` refuses a file whose base the node has yet to get | A node that reaches no directory node could take no copy. |
| Guess the base from the three files, and check its digest | The guesses grow exponentially with the nodes that differ. |
| A patch between whole texts, from their common start and end | Two distant edits would store the whole file. |
| **The stored file has undo records for its paragraphs** | One paragraph is one node. The result counts only if it has the base's digest, so a wrong record causes the old refusal, never a wrong merge. |

The records are comments, like the rest of the history, so release 0.6.0 and clients skip them.

**Tests.** The seeded test has its first assertion again, with the same seeds. It and `NodeThatSkippedTheBaseStoresOnlyTheEditsOfItsCopy` fail without the fix. The fuzz target is `stored_cluster_file`.
`NodeThatSkippedTheBaseDoesNotMergeWithAnotherRevision` now removes the records first, and still requires the refusal.

**Cost.** The stored file has up to 4 KB of records, or about 6 KB as text before compression. That covers about 15 edited nodes or 128 registrations. After more, after a change that only reorders nodes,
or after a revision that a node of 0.6.0 has saved, the copy is refused as before.
