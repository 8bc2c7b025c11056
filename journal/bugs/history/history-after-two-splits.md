# A key's history was refused after two splits

A new leader was given too narrow a range of slots, and dropped the questions about its grandchild's keys, and the range now comes from the division in which its shard began.

**Who found it.** Two independent models' tests, one of splits and one of a record of requests.

**How it showed.** In `tools/defects/history_after_two_splits.py` and `history_of_grandchild.py`, a shard splits, its new half splits again, and the first shard gets another leader. `HISTORY KEY` then got `OVERLOADED` for good, for every key of the top quarter.

**The cause.** A key's history goes on in the ancestors of its shard. An ancestor's first range was taken to end where its first child's range ends at present.

**The fix** is `first_range` in [`division.rs`](../../../core/node/src/division.rs).

**The tests** are the two scripts.

**Wrong guesses.** None.

**The cost.** An election rebuilds one earlier division of the slots.
