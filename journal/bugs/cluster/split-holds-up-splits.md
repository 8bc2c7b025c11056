# A split that cannot end holds up every later one

This bug is open: splits end in order, so one whose nodes are down keeps healthy shards from splitting.

**Who found it.** A review of [the design](../../decisions/splits.md#what-is-left).

**How it shows.** A shard loses two nodes as its split begins. A shard on other nodes is then told to split, and has not done so a minute later. It serves all the while.

**The cause.** The number of shards names one division of the slots, and is all that a message carries. So the second new shard cannot serve before the first.

**No fix has been tried.** To withdraw the first split, its parent must log that it will never cut, and it has no majority. For all that the planner knows, it has cut already. Splits could end in any order only if messages named the division in some other way.

**The test** is `a_split_ends_although_an_earlier_one_has_lost_its_majority` in [`split_restarts.rs`](../../../tools/simulator/src/scenarios/split_restarts.rs), which is expected to fail.
