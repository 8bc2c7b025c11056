# A split tore a pipelined block in half

A split that parted the keys of a batched command left both halves loose, so one shard could drop its half while the other applied its own, and a sword was duplicated.

**Who found it.** An independent model's test of splits.

**How it showed.** In `tools/defects/split_tears_block.py`, a pipeline has a block that moves a sword between two players of one shard. The shard splits between them, the batch's anchor loses its majority as it commits, and somebody reads one inventory. Both players then have the sword, for good. `MSET` and `DEL` could tear in the same way.

**The cause.** The session worked out a batch's tied keys from its own slot map. The coordinator divided the steps by its map, and again after each split, but kept that set.

**The fix.** A batch carries [its commands' keys](../../../core/model/src/txn/request/ties.rs), which say nothing of shards. Each attempt works out the tied keys from the division by which it sends its Prepares. It ties the commands that span shards, and then every command that has a tied key. A cut waits for any intent on both halves, so nothing divides the attempt afterwards.
The session's map decides only which commands go together.

The session uses its map for two other things. It sends a script to a shard if the script's keys seem to share one, and it gives a count or a flush one step for each shard. The shard or the coordinator checks each of those against the present division, and answers `Outdated`.

**The test.** `no_division_lets_a_shard_drop_part_of_a_command` tries every division of seven keys among three shards. `a_batch_ties_a_command_whose_keys_a_split_has_parted_since` covers `MSET`, `DEL` and blocks.
The simulator has [a drill](../../../tools/simulator/src/faults/split_batches.rs) that splits a shard under batches and then loses their outcomes. Random seeds run it, and so does `a_split_that_parts_the_keys_of_a_batched_command_leaves_none_of_them_loose`.

**Wrong guesses.** The simulator had splits and batches, but it took the session's set for the truth, and so excused the drop of any other key.
Answering `Outdated` after a split would also have worked, but would have left two maps that must agree, and made every such batch start again from one command.

**The cost.** The keys of a command that names several are copied once more. A lost anchor holds the keys of a command that a split has parted, as it does those of any command across shards. No message or stored form changed.
