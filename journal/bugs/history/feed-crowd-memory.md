# Many consumers of one huge line took a node beyond its memory

Each worker fetched its own copy of a large transaction, and a node now fetches only as many pages of history at once as it has room for.

**How it showed.** In `tools/defects/feed_crowd_memory.py`, sixteen consumers keep asking a node of 256 MiB with four workers for a transaction of 29 MiB. It reached between 292 and 351 MiB, and 429 with the consumers spread over three nodes.

**The causes.** A page is known to be large only when it is in memory, and each worker's coordinator fetched one. A coordinator could also hold any number of half-fetched pages:
a request gave up its turn after half a second, or when a shard had no leader, and kept the records of the shards that had answered.

**The fix.** Each page counts as the largest that there can be, before it is fetched. The clients' share of memory has room for [from one to three](../../../shell/server/src/resources/memory.rs), and only so many workers take requests about history. The others pass theirs on.
Those wait in the coordinator's queue, and get `OVERLOADED` at their deadline. The node now peaks at about 220 MiB in both cases.

A request [holds more than 64 KiB of records](../../../core/coordinator/src/tasks/broadcast.rs) only while it has its turn. A page of the feed keeps its turn however slow the shards are, so it still gets on over a slow link.
One that must wait for a leader drops its records, and asks for them again.

**The tests.** `only_as_many_workers_fetch_history_as_the_node_has_room_for_pages`, `one_consumer_at_a_time_fetches_records_however_slow_a_shard_is` and `a_reader_that_has_lost_its_turn_holds_no_large_record`.
The wait for a leader is tested by `a_reader_that_cannot_drop_its_large_record_does_not_wait_for_a_leader` and `it_holds_the_record_only_until_the_shard_is_taken_to_be_lost`, each of which has a mutant.

**Wrong guesses.** A shard could tell the size of a record before it sends it. But it must load the record to measure it, so a crowd would still fill the nodes that lead. That was not built.

**The cost.** A node merges at most three pages at once, two at 2 GiB, and one at 256 MiB. What that costs many consumers of ordinary pages was not measured. A slow shard now holds up the other readers of history on that worker for longer.
A request that was passed on may get `OVERLOADED` when the users change. A large page of a key's history is refused if a shard that it needs is long without a leader. No format changed.

**What remained.** Consumers could still [fill a small node that leads its shards](feed-leader-memory.md). And a request that dropped its records [could not get past a large line over a slow link](feed-slow-link.md), so it now keeps its turn while a shard that it has asked is silent.
