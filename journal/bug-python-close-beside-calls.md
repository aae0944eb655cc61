# T21-5, T21-6: Python's `close` left the destruction to another thread

**Found by** an independent tester. One close in 160 deadlocked a worker's `send`, and a context that closed beside a daemon thread in `process_events` did not wait for its leaves.

**Cause.** The last call in progress destroyed the object, and so waited for a callback or for the leaves in the place of `close`.

**Fix.** `close` waits for other threads' calls and destroys the object itself. In a handler it does not wait for calls that can wait for that handler. It polls, because a signal handler may take no lock.
`python_close_deadlocks_sender.py` passes 300 closes, and `python_close_with_threads.py --outage` passes.

**Test.** `test_close_leaves_no_destruction_to_another_threads_call` fails without the fix.

**Cost.** `close` can take up to 1 s longer. After that, the last call destroys the object, as before.
