# A split made coins out of pipelined transfers

Blocks that waited out the pause of a split were half applied, so each payee was paid and no payer was charged.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/split_tears_batched_block.py`, eight blocks each move 30 coins between two wallets of 100. Their shard splits, and the disks of the batch's anchor stall. All eight pairs end as 100 and 130.

**The cause.** It is that of [the duplicated sword](split-tears-block.md): the batch was divided anew, and kept the tied keys of the old division.

**The fix.** Each attempt ties keys by the division that it uses.

**The test.** The script, and the tests of that entry.

**Wrong guesses.** The same blocks with `INCRBY` did not tear, which suggested that only `SET` was affected. The kind of step only changes which shard is the anchor.

**The cost.** It is that of the other entry.
