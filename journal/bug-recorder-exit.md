# A recorder of an empty call never exited, and one file's error cut the others short (V31)

**Found by** an independent tester, and by a review of the code (its bug 8).

| Cause | Fix | Test that fails without it |
|---|---|---|
| The idle timeout began only when a member left. | It runs whenever no member is visible. Before the first one it is at least 5 s, so that `--idle-timeout 0` works for a recorder that starts together with it. | `test_recorder_of_an_empty_call_exits` |
| After one file's error the writer threw for every file, so all lost their last 1.25 s. | An error ends the recording in the ordinary way, and is thrown after the other files are finished. The same holds for a slow disk, and a file that cannot be created. | `test_failure_of_one_file_keeps_the_held_frames_of_the_others` |

A twin: the file of the 129th identity was closed with its held frames unwritten.

**Rejected.** Recording on after an error. The supervisor would not restart the recorder, and the failed member would stay unrecorded. A recorder cannot tell "before the first member" from "after the last", because its own join creates the call.

**Cost.** A recorder that starts over a minute before its call needs a larger `--idle-timeout`.
