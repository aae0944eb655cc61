# T30-5: a child process inherited the state of an SDK callback

**Found by** an independent tester. **A part is open:** the signal mask after `vfork` and `posix_spawn`.

**A forked child could not wait** for its own context, because the thread's callback flag stayed set. A `pthread_atfork` handler clears it.
`test_child_that_a_handler_forks_can_wait` was seen failing. **Cost:** none.

**A started program has all signals blocked,** as the SDK's thread has. Unblocking them in callbacks would deliver to that thread the signals that an application collects with `sigwait`
or `signalfd`, and `vfork` and `posix_spawn` run no fork handlers. `test_child_that_a_handler_starts_can_be_terminated` is expected to fail.

**T34-2.** A second tester showed that the child could not close its context, because Python has its own flag. A fork handler clears that too, and the first test now closes the context.

**T34-3.** A child that left the callback, as after `sys.exit`, continued the parent's event loop and read its sockets. The cleared callback flag now shows the fork when the callback returns, without a system call.
An exception unwinds the dispatch without taking the client's lock, which a thread of the parent may have held. The SDK's thread then ends, and `process_events` and `wait_for_request` fail as on any inert context.
As in any Python thread, the argument of `sys.exit` is lost there. `test_child_that_a_handler_forks_ends_with_sys_exit` and `ChildThatReturnsFromACallbackProcessesNoFurtherEvent` were seen failing. **Cost:** none.

**The mask after `fork`.** A fork handler gives the child the mask of the thread that created the context. `test_child_that_a_handler_forks_can_be_terminated` was seen failing. The rest stays open:
`vfork` and `posix_spawn` copy the caller's mask and run no code of the SDK, and release 0.4.0 documents that this thread blocks all signals.
