# The Python client ran a block again when a later read failed

The Python client ran a block twice if its `EXEC` was sent by hand and a later read on the same pipeline lost its connection.

**How it showed.** In an attack on [the earlier fix](watch-lost-unseen.md), against real nodes. The function of a `transaction()` sent `MULTI`, `INCRBY` and `EXEC` with `execute_command`, and then read a key. It paid twice:

- if it caught the `UnicodeDecodeError` of the block's reply, with no fault at all;
- if it spelled `exec` in lower case, and the read's connection was cut.

**The cause.** redis-py stops watching only when it has parsed a good reply to `EXEC` in capitals. Otherwise it reports the next broken connection as a `WatchError`, which says that nothing has happened.

**The fix.** From an `EXEC` that is sent by hand until the next `WATCH` or reset, a command that loses its connection raises the connection's own error.

**The test** is `test_a_read_that_fails_after_such_a_block_does_not_run_it_again`, in `clients/tests/test_python.py`.

**Wrong guesses.** None.

**The cost.** None.
