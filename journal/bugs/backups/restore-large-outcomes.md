# Two large outcomes made every backup unrestorable

A restore could put two large outcomes in one order, which the node refused, and it now sends such an outcome alone.

**How it showed.** In `tools/defects/restore_large_outcomes.py`, blocks with IDs take the union of about 200,000 empty sets. `restore --check` called the backup whole, but the restore stopped half way with `ERR malformed order`, each time.
Outcomes are kept for ever, so any user who may write could spoil every later backup.

**The cause.** [A node refuses an order](archive-memory.md) with more than 1 MiB of tags and lengths, on the belief that a restore sends half of that. But a restore added an entry before it looked at the size of its batch.
The limit on an outcome counts only values, so one can hold three bytes of tags for each of 250,000 arguments. It did not happen before that refusal was added.

**The fix.** An entry that does not fit in a batch begins the next. So an order has at most 512 KiB, or one entry. Backups that were already taken can be restored.

**The test.** `a_node_takes_every_batch_however_large_its_outcomes_are`.

**Wrong guesses.** One shard refuses more than 125,000 steps, so on one shard no outcome is large enough. Counting tags against the limit on outcomes would not help the backups that exist.

**Is one entry always small enough?** `DBSIZE` and `KEYS` add outputs that are no arguments, but each names another key, and a write names at most 65,536. The largest outcome thus has about 890 KB of tags.
Twenty-four of nearly that size were restored into a node of 256 MiB, which peaked at 129.

**The cost.** Nothing.
