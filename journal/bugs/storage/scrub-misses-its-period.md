# A pass of the scrub took several periods

The scrub was charged for whole names, of which tables store only a part, so a pass over collections outlasted its period.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** Damage among sets with keys of 200 bytes was not found in three periods.

**The cause.** The allowance followed the size of the files, and the charge followed the rows' whole names. Outcomes and history were taken to compress by half, however well they did, and rows in write buffers were charged but earned nothing.

**The fix.** A name is charged only for what it does not share with the one before. Compressed rows are charged at most what their tables say that they take. Write buffers count towards the allowance.

**The test.** `tools/defects/scrub_misses_its_period.py` runs real processes. In Rust: `what_names_share_is_not_charged_to_the_pace`.

**Wrong guesses.** None was built. RocksDB's count of bytes read would charge the same index again for every piece.

**The cost.** A pass may end sooner than its period, and so read more in a week.
