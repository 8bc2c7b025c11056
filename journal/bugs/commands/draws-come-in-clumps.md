# Random draws came in clumps

A request drew from the members that followed one random place, in the order of their hashes. So the same neighbours won together. `RANDOMKEY` favoured the keys after wide gaps.

**How it showed.** Two draws of 100 from 100,000 shared dozens of winners, where a fair pair shares a tenth of one. `tools/defects/draws_come_in_clumps.py` shows it.

**The fix.** Each member is found by rejection sampling (`eval/probe.rs`): a random window of places, a random rank, and a hit only if the window has a row of that rank. The choice depends only on
the seed and the contents, so an intent's replay pops the same members. `SPOP` sends a new variant, since a stored intent must pop what its client was told.
`RANDOMKEY` picks from a listing at one snapshot if there are up to 1,024 keys, and otherwise probes in the same way.

**The tests** of evenness and independence are in the shard's `large_values.rs` and the front door's `random_key.rs`.

**What it costs.** A member takes about five seeks and twenty rows, where a whole request took one seek. A request that would load as much as the collection holds loads it whole.

**What is left.** A draw of more than 4,096 from more than 131,072 takes 4,096 short runs, to bound its loads. `RANDOMKEY` cannot tell how many keys share a slot, so it slights those of a crowded hash tag.
Both are open (`large_draws_clump.py` and `randomkey_slights_tags.py`), and need counts by range, which every write would have to keep up.

**What else was considered.** The first row after a random place costs one seek, but is as likely as its gap is wide, and gaps vary a thousandfold.
