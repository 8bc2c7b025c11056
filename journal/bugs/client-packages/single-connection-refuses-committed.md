# Python's single connection raised errors for commits

With `single_connection_client`, the package's parser was not used.

**Who found it.** An independent model's test of [the first fix](python-refuses-committed.md).

**How it showed.** In `tools/defects/single_connection_refuses_committed.py`, a commit whose reply held an error such as `NOAUTH` raised an exception.

**The cause.** redis-py's constructor takes that connection before the package changed the pool's class.

**The fix.** The class is changed as the pool is set.

**The cost.** None.

**The test** is the script.
