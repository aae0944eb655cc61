# T30-7: `exit` in a callback lost a tunneled client's leave

**Found by** an independent tester, in 5 of 27 runs.

**Cause.** The process ended while the leave waited for the HTTP thread.

**Fix.** The context stops its HTTP client on this path too, and that stop first runs the handlers that are ready, which write the queued messages.

**Test.** `StopWritesTheQueuedMessages`: 0 of 10 messages without the fix. Only the tester's `cpp_exit_paths.py` covers the context's call. **Cost:** that exit waits for the HTTP thread to end.
