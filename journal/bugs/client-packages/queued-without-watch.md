# A later `WATCH` let the Python client send a block whose watch was lost

The Python client sent commands that had been queued after a lost watch if a later `WATCH` came before the block's end, and it now refuses that block.

**How it showed.** In an attack on [the earlier fixes](read-after-exec.md), which cut the connection at each request of many shapes of `transaction()`, against a real node. The function caught the `WatchError` of a read, sent `MULTI`, `SET` and `EXEC` with `execute_command`, and then watched another key. Its block undid a payment of 50.

**The cause.** redis-py stops watching when it raises that error, so it queued the three commands. The package took the next `WATCH` for a fresh beginning, and forgot the loss.

**The fix.** A `WATCH` is a fresh beginning only if nothing is queued.

**The test** is `test_a_later_watch_does_not_send_what_was_queued_once_the_first_was_lost`, in `clients/tests/test_python.py`.

**Wrong guesses.** None.

**The cost.** None. A caller that catches a `WatchError` and watches again with nothing queued must still read again what it had read.
