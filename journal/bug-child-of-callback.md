# T30-5: a child process inherited the state of an SDK callback

**Found by** an independent tester. **The second part is open.**

**A forked child could not wait** for its own context, because the thread's callback flag stayed set. A `pthread_atfork` handler clears it.
`test_child_that_a_handler_forks_can_wait` was seen failing. **Cost:** none.

**A started program has all signals blocked,** as the SDK's thread has. Unblocking them in callbacks would deliver to that thread the signals that an application collects with `sigwait`
or `signalfd`, and `vfork` and `posix_spawn` run no fork handlers. Neither was implemented. `test_child_that_a_handler_starts_can_be_terminated` is expected to fail.
