# Blocks that waited for a lost shard took a node far beyond its memory

A block was charged only until its `EXEC`, and is now charged for what its session holds until the reply.

**How it showed.** In `tools/defects/waiting_blocks.py`, a node has lost its peers, and 300 connections each send it a block of 6 MB. That took a node of 256 MiB to over 1,100 MiB, in either of two ways.

**The cause.** `EXEC` hands a block's steps to the coordinator, which has a bound of its own, so the charge ended there. But a large block stays in its session while earlier commands are unanswered, and its `ECHO`s and patterns stay until the reply.
A request for a lost shard takes a second or two to be refused, and meanwhile the next block was let in.

**The fix.** A session counts the whole block while it waits behind earlier commands, and the arguments that its reply needs after that. Further large blocks then get `OVERLOADED`.

**The test.** `a_block_is_charged_for_what_it_holds_after_its_exec`.

**Wrong guesses.** Counting the whole block until its reply would be simpler. It would count the steps twice, and could close connections whose writes are in flight.

**The cost.** Large blocks that wait take room from those that are being sent.
