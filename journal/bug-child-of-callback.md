# T30-5: a child process inherited the state of an SDK callback

**Found by** an independent tester. **The second part is open.**

**A forked child could not wait** for its own context, because the thread's callback flag stayed set. A `pthread_atfork` handler clears it.
`test_child_that_a_handler_forks_can_wait` was seen failing. **Cost:** none.

**A started program has all signals blocked,** as the SDK's thread has. Unblocking them in callbacks would deliver to that thread the signals that an application collects with `sigwait`
or `signalfd`, and `vfork` and `posix_spawn` run no fork handlers. Neither was implemented. `test_child_that_a_handler_starts_can_be_terminated` is expected to fail.

**T34-2.** A second tester showed that the child could not close its context, because Python has its own flag. A fork handler clears that too, and the first test now closes the context.

**T34-3 (open).** A child that leaves the callback, as after `sys.exit`, continues the parent's event loop and reads its sockets. Nothing checks for a fork after a callback. No fix was tried.
`test_child_that_a_handler_forks_ends_with_sys_exit` is expected to fail.
