# Blocks that copied large values took a node far beyond its memory

A block that reads before it writes was charged for the number of its steps, and is now charged for what it has read too.

**How it showed.** In `tools/defects/copies_in_blocks.py`, 300 connections each sent a block of seven `COPY`s, of about 200 bytes in all. That took a node of 256 MiB to 636 MiB, and in another run to 1,070.

**The cause.** Such a block reads for one command at a time, and keeps the values in its steps until it has read for all. Large reads take turns, but a block gives its turn back with each answer, and then waits for the next with what it holds.

**The fix.** Until its last request is made, a block or command that reads first counts its answers, and the names and values in the steps that it has worked out. If those [outgrow the clients' memory](block-memory.md) it gets `OVERLOADED`, and has no effect.

**The test.** `a_block_is_charged_for_the_values_that_it_has_read`.

**Wrong guesses.** A crowd of single `COPY`s was suspected first. Each makes its write at once, which the coordinator takes or refuses, so that crowd stayed within the bound.

**The cost.** At 256 MiB, only about three blocks that each copy 8 MiB can be reading at once.
