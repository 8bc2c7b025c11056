# Blocks that were never run took a node far beyond its memory

The steps of a command now share its key, and a block that outgrows the clients' memory is refused.

**How it showed.** In `tools/defects/block_memory.py`, 2 MB of `MULTI` and `HMGET` from a user with no rights took a node of 256 MiB to 1,248 MiB.

**The cause.** Each field's step had its own copy of a long key, which nothing counted. And a block's memory was counted only at the end of a turn, when the only remedy was to close the connection.

**The fix.** Steps in a row share one copy of their key. A session is told how much room is left before it runs commands, and an open block is counted as soon as they have run.
A block of over 64 KiB that would take the clients beyond seven eighths of their share is dropped. That command and the `EXEC` get `OVERLOADED`, and the ID is unused.

**The tests.** `the_copies_of_a_long_key_count_as_its_blocks_memory`, since [flat steps](../../decisions/flat-steps.md) count those copies in place of sharing them, and `a_block_that_outgrows_the_clients_memory_is_refused_and_its_connection_goes_on`.

**Wrong guesses.** Checking rights as commands are queued would stop only this user. Anyone with a right to one key could do the same.

**The cost.** One comparison for each step with a long key. A large block is refused a little sooner than its connection used to be closed.
