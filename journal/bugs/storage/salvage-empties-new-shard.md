# A salvage lost a new shard's sound keys

Damage to a split's copy in the only log left the new shard's sound keys neither served nor listed, and `salvage` now lists them.

**Who found it.** An independent model's test of `salvage`.

**How it showed.** In `tools/defects/salvage_empties_new_shard.py`, one flipped bit cost all 378 keys in the entries before it.

**The cause.** The salvage kept those entries, and so did not list them. They are an unfinished copy, which `Child::finish_alone` deletes, and the parent had deleted its rows.

**Why they cannot be served.** Part of a copy is no state that the parent ever had, so it can hold half of a transaction.

**The fix.** If a replica may have lost entries, and is left with the row in which a split counts its chunks, all of it is listed: first the engine's rows, and then the log's entries.

**The tests.** The script, and `the_stored_rows_of_an_unfinished_copy_are_listed_but_not_those_of_a_shard`.

**The cost.** The listing can hold a whole shard, even if the copy was whole or the parent still has those keys. The storage crate knows the name of that one row.
