# A block stayed open on a pooled connection

A pipeline of the Python client could put a connection back in mid-block, so that another thread's `GET` returned `QUEUED` as if it were the value.

**How it showed.** A pipeline watched a key, sent `MULTI` with `execute_command`, and was abandoned. The next `insist("GET", key)` returned `QUEUED`.

**The cause.** [Pipelines may send `MULTI` and `WATCH`](pooled-snapshot.md), but redis-py ends only the blocks that it began itself. Its two other methods for sending a command also let `SNAPSHOT` through.

**The fix.** Those two methods make the check, and a pipeline that has begun a block by hand closes its connection before it puts it back.

**The test.** `test_no_pipeline_can_leave_a_block_open_on_a_pooled_connection`.

**Wrong guesses.** Refusing `MULTI` would also refuse the pipelines that end their blocks.

**The cost.** Such a pipeline costs a new connection. One that uses `watch` and `multi` does not.
