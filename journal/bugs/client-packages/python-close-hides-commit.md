# Closing a shared Python client hid commits

`close` now leaves the connections to the last call that is under way.

**Who found it.** An independent model's test of the client packages.

**How it showed.** Calls on other threads raised `ValueError` or `AttributeError`, although they had committed.

**The cause.** It closed the sockets that those calls were reading. To wait for them instead would deadlock a signal's handler that closes the client in the middle of a call.

**The first form of the fix** did not count the calls of `client.redis` or of its pipelines, as another independent model's test showed. A third found the same of `client.redis.client()`. All of them now share one count.

**The tests.** `tools/defects/python_close_hides_commit.py`, `python_close_breaks_own_connection.py` and `python_close_breaks_redis_calls.py`.
