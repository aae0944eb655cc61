# A removed directory node refused the file that added it again

**Found by** an independent tester, as a lead: `status` recommended a reload, and only a restart worked.

**Cause.** A removed node takes that step without a new file. Its reload compared the next file with the one from before the removal, and counted two steps.

**Fix.** Once its removal is on its disk, the node compares a later generation with the placement that it runs. **Cost.** None.

**Test.** `test_removed_node_that_keeps_running_is_added_again_by_a_reload` fails without the fix.
