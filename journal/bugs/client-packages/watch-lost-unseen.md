# The Python client lost a watch in other ways

The Python client still committed a block without its watch after a caught `WatchError` or a `close()`, and could run twice a block whose `EXEC` was sent by hand.

**How it showed.** In an attack on [the earlier fix](watch-lost-in-read.md), against real nodes. A block read a wallet of 100, another caller paid 50, and the block set the wallet to 70:

- if its caller caught the error of a read whose connection was cut, and carried on;
- if the client was closed between the `WATCH` and the block, as another thread may do when a program shuts down.

And `transaction()` paid twice if its function sent `MULTI` and `EXEC` with `execute_command`, and the reply was lost.

**The causes.** After a cut connection, redis-py resets the pipeline before it raises `WatchError`, so the package saw no watch to lose. `close()` drops connections that are in use, and they connect again with no error at all.
An `EXEC` that is sent by hand does not pass through `execute`, which had both checks. A pipeline's own `pipeline()` also returned a stock one, which has neither.

**The fix.** A failed read counts if the pipeline was watching before it. If redis-py has reset the pipeline, the next `WATCH` begins afresh. A connection that holds a watch refuses to connect again.
Every `EXEC` that is sent at once passes the same checks as `execute`, and `pipeline()` returns the package's kind.

**The tests** are `test_nor_after_a_read_whose_connection_was_cut` and the three that follow it, in `clients/tests/test_python.py`.

**Wrong guesses.** None.

**The cost.** The package needs redis-py 5.0.2, for its connection callbacks. A pipeline that is used for a block with no `WATCH`, straight after a read's `WatchError` and with no reset, gets one needless `ConnectionError`.

**The limit.** A `WatchError` ends every watch of its pipeline. A caller who catches one and then watches another key has begun again, and holds only that watch.
