# T14-6, T14-7: two ways to exit left a member in the call

**Found by** an independent tester, with `sdk_exit_paths.py`.

**T14-6.** `exit` in a callback destroyed a static context, whose destructor threw. The destructor cannot run the event loop there, because a dispatch is below it on the stack.
It now sends each leave once, and the driver is never freed. A leave that is lost, or that needs a tunnel, is not repeated.
`ProcessExit.ExitInACallbackLeavesTheCallOfAStaticContext` aborts without the fix.
The tester's program still crashed in 1 of 3 runs with the context's own thread, where `main` calls `exit` at the same time, which C leaves undefined. With one `exit`, 30 of 30 pass.

**T14-7.** Python runs a signal's handler just after the interrupted C call has returned. `Handle` still counted that call, so `close` deferred the leaves. The call and the
end of its registration are now one bytecode. `test_close_in_a_signal_handler_that_interrupts_a_wait_saves_the_leave` fails without the fix. **Cost:** a few iterators per
call, not measured. A signal that interrupts an event handler still defers the leaves.

**T17-2,** from a second tester. A signal handler at the entry of a callback did not count as inside it. The library refused to destroy the context, and Python ignored that
and removed its exit hook. A refused destruction now stays due. `test_close_in_a_signal_handler_at_a_callbacks_entry_saves_the_leave` fails without the fix. **Cost:** none.

**Two threads in `exit`.** The library caused the second call: the context's destructor woke `main` from `wait_for_request`. In a callback it now wakes nobody.
`ProcessExit.ExitInACallbackResumesNoWaitingThread` fails without the fix. **Cost:** a later exit handler that joins such a thread waits for that thread's timeout.
