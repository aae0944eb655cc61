# J25: nodes exited at their restart

**Found by** the developers: 15 nodes exited in one overloaded run of `full-scale.json`, whose logs were not kept.

**Cause.** The lab holds the ports of a silently killed node, and closes them just before it starts that node again. The child that it started last had inherited them.
`execve` closes descriptors in ascending order, so `ChildProcess` saw the end of its error pipe while the child still had the higher ones. If that child then waited for a CPU,
the next nodes could not bind. In that run, nodes waited behind saturated real-time threads. That this caused those exits is inferred.

**Fix.** The child closes its inherited descriptors before `execve`, while its parent is suspended.

**Test.** `ChildProcessTest.PortIsFreeOnceTheParentHasClosedIt` failed in 6 of 6 runs without the fix. A first version with the socket below the pipe did not.

**Cost.** None measured.
