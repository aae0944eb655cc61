# T20-6: commands mishandled unusual output files and integers

**Found by** an independent tester. The tests are in `test_cli_files.py` and `test_mistake_is_named_and_changes_nothing`; all failed before.

| Symptom | Cause | Fix |
|---|---|---|
| `keys export` hung on a pipe, and refused a file from `mktemp` | It read every existing output as a keys file | A pipe is an error. An empty file is filled if its mode is private. |
| A dangling link was replaced | `weakly_canonical` stops at it | `write_text_file` follows it |
| `cluster generate` could not be repeated after a full disk | The keys file stayed | It is removed |
| `--weight 010` stored 8, and `--first-port 07000` 3584 | CLI11 parses with base 0, and has no setting for that | Every integer option strips leading zeros |
| A C1 character in a token's name exited with 1 | An unmapped exception | Exit status 2 |

Not changed: CLI11 reserves the argument `++`, so a call of that name needs `--` before it. **Cost:** none.

**T25-6.** A second tester hung the new loop with a link to `missing/../` itself, kept the secrets behind a linked `keys.toml`, and got 8 from `+010`. The loop has the system's limit
on links, the link's target is removed, and a sign is skipped. The last two cases were seen failing in the tests; the first only with the tester's script.
