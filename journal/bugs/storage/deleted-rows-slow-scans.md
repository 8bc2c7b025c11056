# Reads stepped over ever more deleted rows

A page of `SCAN` and each poll of the index of expiries passed every deleted row in their way, and now the poll has an end and such rows are compacted away.

**How it showed.** With 50 live keys, a page of `SCAN` took 120 ms after a million had come and gone. After 300,000 sessions had been renewed twice, 250 short locks cost 5.3 s of CPU in place of 0.25.

**The cause.** A range ended only when it had enough live rows, and nothing compacted deleted rows while puts kept pace with them.

**The fix** has two parts.

- A range may name its end. The [index of expiries](../../../core/shard/src/mvcc/expiry_index.rs) looks 250 ms beyond the present when a key is due, and remembers where it stopped. With no key due it looks 1 s ahead, then 4 s, and then to the end, so a quiet shard soon sleeps.
- Deleted rows [pay for their own removal](../../../shell/storage/src/engine/activity.rs). Each deleted head earns 128 bytes of compaction, and each deleted row that any range steps over earns 16. A family is compacted once it has earned its size and that of a flush.

**The tests** are `short_lifetimes_do_not_read_the_index_as_far_as_long_ones_which_still_end`, `keys_that_come_and_go_are_cleared_out_of_the_way_of_scans` and `a_range_steps_over_no_deleted_row_beyond_its_end_and_those_within_it_are_cleared`, and the scripts `renewals_slow_expiry` and `scan_passes_deleted_keys`.

**Not chosen.** A page that ends early at a count of deleted rows only moves the cost, since the coordinator asks again until it has enough names.
The place where a poll stopped could have been remembered as if it were a row. But a count is refused while clocks differ about the earliest row, and would then have been refused for a key that does not exist.
