# T19-1: a crashed call stayed full if the relays had another IP version than the directory

**Found by** an independent tester: 17 of 17 joins were refused, up to 146 s after the crash. The fix of K4 had caused it.

**Cause.** A node sent its attachment queries from its client socket, which cannot reach the other IP version. No site answered, so no member counted as gone.

**Fix.** If the cluster file has such a relay, the node opens a wildcard socket for these queries, on which it accepts only relays' answers.
Using that socket for all relays would be shorter, but opens a port on every cluster, which firewalls do not expect. Refusing such files would break clusters that work with 0.4.0.

**Test.** `test_relays_of_another_ip_version_confirm_a_crash` fails without the fix. `dual_stack_crashed_call.py` passes in both layouts, once its network emulator forwards datagrams from ephemeral ports. **Cost.** One socket in such clusters.
