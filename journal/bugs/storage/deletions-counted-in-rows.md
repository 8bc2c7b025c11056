# Deletions were counted in rows, and a range as 100,000 of them

Thirty small sets made a node rewrite its engine again and again, while large values that were most of its data gave nothing back, and now a deletion counts for the bytes that it frees.

**How it showed.** Deleting 30 sets of 1,100 members made a node with 70 MiB write 1,249 and 1,564 MiB. Deleting 1,500 values of 200 KB beside 200,000 wallets freed nothing within a minute.

**The cause.** The [reclaimer](../../../shell/storage/src/engine/reclaim.rs) knew a mass deletion by its share of the rows. Neither the log nor RocksDB says how large a deleted row or range was, so a range was guessed at.

**The fix.** The engine [looks](../../../shell/storage/src/engine/freed.rs) just before it deletes. It reads 16 of a write's deleted rows in each family and one more in every 256, for at most 10 ms. Of a range it reads the first 32 rows, and scales the tables' own estimate by them.
A mass deletion is one that frees an eighth of the engine's bytes more than was put meanwhile, so the compaction that follows rewrites at most eight bytes for each that it frees.

**The tests** are `a_few_large_values_free_their_space_among_many_small_ones` and `a_deleted_range_counts_for_what_it_holds`, and the scripts `small_deletes_rewrite_shards` and `large_values_keep_space`.

**Not chosen.** Judging each family by its own rows would have passed both scripts, but not with small fields beside the large values. The leader knows the sizes, but would have had to log them with every deletion.
