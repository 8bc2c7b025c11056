# A trial read popped other members than its transaction

A block that popped from a large set and then copied it duplicated one member and lost another, because its trial read and its transaction each made their own draw.

**How it showed.** With no fault, `MULTI; SPOP s; RENAME s t; EXEC` on 2,000 members left the popped member in `t` about half the time. `tools/defects/spop_then_copy.py` shows it.

**The cause.** `RENAME`, `COPY`, `SMOVE` and the `STORE` commands learn what to write from a trial read, which replays the block's earlier writes on their keys.
That is sound only if each write does the same in both requests. `SPOP` does not: above 1,024 members it draws from a pool whose start and size depend on the request's other steps.
Every other write depends only on its own step and on the key, which the transaction checks to be unchanged.

**The fix.** A trial read never replays a pop. When it meets one, the block is compiled again, and each `SPOP` then draws by a read of its own and becomes removals that name their members.

**The test.** `a_command_that_reads_first_sees_exactly_what_its_block_has_popped` runs random blocks on a simulated cluster, on sets of 40 and 1,200 members, and compares the sets with a model.

**Wrong guesses.** Giving each pop a pool of its own would also work, but it changes how logged intents replay, and leaves the answer resting on two evaluations that must agree.

**The cost.** In such a block each `SPOP` takes one more read, and the block starts again if any set that it pops from changes meanwhile. Other blocks and the formats are unchanged.
