# A start by time skipped transactions without an error

A start by time is no longer moved up to where history is whole, and a shard that was rebuilt notes when its history begins.

**How it showed.** In `tools/defects/since_after_recovery.py` some shards lose all of their replicas. After `recover` and `HISTORY ENABLE`, a consumer asked for the changes since a time before the loss. It got none of 20 trades, and no error.

**The cause.** A shard that has never committed does not note the wall time at which its history begins, so that a new cluster's feed can start at any time. A shard that was rebuilt from nothing looked like one.
The coordinator then moved the start up to the latest position at which any shard's history begins, over whatever lay between. An `ENABLE` that reached some shards later than others had the same effect, with no recovery.

**The fix.** A rebuilt shard notes the time. And the start stays where the search put it: the feed passes over the transactions that are too early, and answers `TOOOLD` if the first one that is wanted lies before that position.

**The tests.** `a_start_by_time_before_a_shard_was_rebuilt_from_nothing_is_refused` and `a_start_by_time_is_not_moved_past_a_commit_to_where_another_shards_history_begins`.

**Wrong guesses.** The first half alone cures the script, and leaves the second way in. Refusing every start that the search puts too early would refuse good ones, since it searches with a margin of two seconds.

**The cost.** Such a start may read a few empty pages first, and its `TOOOLD` may come with a later page than the first, though always before any line.
