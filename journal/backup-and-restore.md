# Backups are read from majorities, and a restore declares what it has lost

**Problem.** No command took a backup, and the database is locked while its node runs. Copying files onto all nodes lost kicks, reverted grants and
[repeated `member.left`](bug-versions-after-full-restore.md).

## Reading

| Option | Result |
|---|---|
| SQLite's online backup on each node | Depends on the placement, and each file may lag. |
| A read round per register | Right, but after a restart no commit is known, so each of 40,000 reads becomes a synced write. |
| The highest ballot of a majority | Has every saved change, and also unsaved ones, whose events may later get other times. |
| The value on which a majority agrees, and a round for the others (chosen) | One replica sends values and the others ballots. An idle shard needs no round. |

Pages of 1,024 shared pointers leave the replica's thread, and the HTTP threads serialize them. Two traps showed on paper. A call that is read by a round may meanwhile have moved revocations to archive registers that
the list lacked, so the ballots are listed again. And a purge floor from a later page would void a live value of an earlier one, so the lowest floor counts.

A register has its members' secrets. The first version served it to the admin token, which would have let a monitor's keys file act as any member. These routes now take only the token of the `directory_link` key.

## Restoring

- A request body holds 64 KiB, and its signature covers no body. So a shard is uploaded in parts under its checksum. All uploads precede all installations, which keeps the half-done state short.
- Only stopped shards are restored. "No majority" was too wide: a shard that merely recovers would be overwritten. One replica's "available" was too trusting: it outlasts its peers by a second, and a test's restore then found nothing to do.
- Empty disks cannot tell whose backup they get, and cluster names repeat. The directory key decides then. The new directory id keeps half of the backup's, so that a repeated restore, or one after a second loss, still accepts the file.
- A token without `iat` counts as issued at its expiry minus the maximum lifetime. That needs no timer.

| For a member that may have left since the backup | Result |
|---|---|
| `member.left` again | Bills twice. |
| No event | Bills nothing for those that were still there. |
| `member.left` with an id derived from the member | Copies of one id would differ, and all ids would change. |
| `member.lost` with both bounds (chosen) | One new type for receivers. |

With `--keep-members`, a member's poll proves that it had not left. One write confirms all watchers of a call, changes no version, and yields to other requests. A member that was removed after the backup, never learned of it and then reconnects does get a second `member.left`.

A member whose grants go back repeats its refresh. Leaving the call if that fails was rejected, because a browser's former gateway would do so with an outdated token. An unusable token only withdraws grants instead.

**Found later.** With 200,000 connected members on an overloaded machine, requests were still open 2 minutes after `--keep-members`. My guess was the first version's write per poll, but the batched one did the same.
The control, a kill and restart of all nodes with their disks, took up to 110 s there too, with 620,000 socket overflows (one run). So most of it is 200,000 members reconnecting at once on too few cores.
A restore adds to that a new version of every call, which every member must fetch. Neither was measured on an idle machine then. The cause was [a collapse of the reconnection](bug-reconnection-collapse.md).

[docs/directory.md](../docs/directory.md#performance) has the figures.

## A poll proves nothing about the lost history

A kept member's poll was taken as proof that it had no `member.left` yet. It may have been removed without learning of it. Neither its time since the last answer nor its peers' roster versions exclude that: the restore does not know when
the old directory stopped, and the last change may have reached the webhook alone. Every member of a restored call therefore ends with `member.lost`, and a poll only makes the duration exact.
