# A block that counted its own keys lost its connection

`DBSIZE` and `RANDOMKEY` added steps to a block that no limit counted, and they are now held to the same limits as `KEYS`.

**How it showed.** In `tools/defects/counting_block.py`, a block sets 30,000 keys and then asks `DBSIZE` 130 times. An idle node of 256 MiB closed the connection with no reply, which makes many clients send the block again.

**The cause.** Each of these commands adds a step for the keys that the block has written. Only the 8 MiB of key names bounded that, which allows four million steps.

**The fix.** Both commands check the limit of 250,000 steps first, and the block gets `EXECABORT`. The list of steps that are worked out no longer doubles past that limit.

**It was not enough.** The limit fits one block with few other steps. One that also named 70,000 keys was still closed, and so were three of four that ran at once, since nothing held a block to the clients' memory after its `EXEC`.
It now has [the same allowance as while it was open](../memory/block-memory.md). If it has outgrown that when it must wait for a read, it gets `OVERLOADED`, and its ID is unused. So on a small node that can come before `EXECABORT`.

**The tests.** `a_block_that_outgrows_the_clients_memory_after_exec_is_refused_too` and `a_block_that_keeps_counting_its_own_keys_is_held_to_the_limit_on_steps`.

**Wrong guesses.** The limit alone was not enough. With 240,001 steps the list had room for 480,000, which is more than such a node allows all of its clients.

**The cost.** A large block is refused a little sooner than its connection used to be closed. A block with so many steps was refused later anyway, for the keys that it names.
