# A lost shard held the keys of unrelated pipelined writes

Pipelined writes without IDs shared one transaction across shards, so the loss of its anchor blocked keys on healthy shards that had each been written alone.
The fix below is superseded: [all pipelines span shards again](../../decisions/short-pipelines.md), in a way that holds no such key.

**How it showed.** Eight connections pipelined single-key `INCR`s while two of five nodes died, and 150 keys on healthy shards could not be read until a node was back. `tools/defects/shared_hostage.py` shows it.

**The cause.** A [batch](../../decisions/pipelines.md) kept the promised order by committing its commands at one moment. That made it a two-phase commit which nobody had asked for, and whose intents only its anchor could settle.

**The fix.** A batch of writes takes in only commands that name one and the same shard, so it has no intents. A command that names several shards goes alone. Batches still go one at a time, which keeps the order. Reads in a row still share a snapshot, which holds nothing.

A long pipeline of scattered writes now takes long, and would have run out of time or passed for an overload. So while more than 1,024 commands without IDs are queued, and from then until that queue is empty, each one's time runs from the success of the one before.
That holds for a loader that writes each command by itself too, as long as it sends nothing but such writes.

**The tests.** `only_commands_for_one_shard_share_a_transaction` and `a_long_pipeline_of_plain_writes_is_slowed_down_and_never_refused`. The simulator's sessions know the number of shards.

**Wrong guesses.**

- Sending each shard's part at once, as separate transactions, lets a reader see a later write without an earlier one.
- Letting a shard drop its part when the anchor is lost needs a second commit protocol, and could drop an earlier write while a later one stays. [That is allowed](long-hostage.md).
- Giving the extra time to every queue of more than 128 broke the bound of 3 seconds in four of 2,000 simulator seeds.

**This went too far** for long pipelines, which [span shards again](../connections/resent-pipeline.md), and needed [another fix](long-hostage.md). The rest of this entry is from before that.

**The cost** is large for an ordered pipeline of writes to scattered keys, which now takes a round of consensus for each. These are the seconds for 100,000 keys on one connection, with three nodes and six shards on four busy cores. None was refused.

| how they are sent | before | after |
|---|--:|--:|
| `SET`s of scattered keys | 1.1 | 100 |
| the same after `CLIENT UNORDERED ON` | 0.9 | 1.5 |
| `SET`s with one hash tag | 0.7 | 1.2 |
| `MSET`s of 500 | 0.7 | 1.1 |

A shared connection that is not `UNORDERED` likewise carries only about one such write for each round. A pipeline of up to 1,024 commands keeps the ordinary deadline, so where a round takes more than about 8 ms, its later writes can be answered `OVERLOADED`. No format changed.
