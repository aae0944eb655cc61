# T21-1: a context deadlocked at the descriptor limit

**Found by** an independent tester, with `descriptor_limit_deadlock.py` and `url_context_descriptor_limit.py`. Release 0.4.0 does not have it.

**Cause.** If the HTTP thread could not start, a request ran its error handler on the calling thread. Two callers held the lock that their handler takes.

**Fix.** The request throws `std::system_error`, so handlers run only on the HTTP thread. A tunnel, a refresh and a webhook count that as a failed request. Both scripts pass.

**Test.** `test_tunnel_and_url_requests_fail_at_the_descriptor_limit` hangs without the fix. **Cost:** none.
