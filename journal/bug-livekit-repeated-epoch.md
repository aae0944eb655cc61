# A rebuild right after a failed resumption got that resumption's epoch

**Found by** an independent tester, as a regression of the fix of V48: `rtc-node` stayed `connected` without sending or receiving, in 5 of 5 runs (0 of 5 with release 0.6.0).

**Cause.** The SDK presents one token to both, 0.4 s apart, and the attempt was the record's age in whole seconds. The other members took the second core for the first. Release 0.6.0 had saved the leave in between, and so joined anew.

**Fix.** Each second has two attempts, and a rebuild takes the later one. A finer unit would use up the 65,534 epochs of a membership sooner.

**Test.** `test_rebuild_right_after_a_failed_resumption_has_media` fails without the fix, and the first case passes 5 of 5.

**Cost.** A LiveKit membership lasts for half as many resumptions. **Left:** two resumptions with one token within a second still share an epoch.
