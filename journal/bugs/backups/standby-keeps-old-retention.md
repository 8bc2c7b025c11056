# Some shards of a standby kept an old retention period

A restore compared only the first shard's periods with the backup's, and it now asks every shard.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/standby_keeps_old_retention.py`, the follower was killed while some shards were down and `RETENTION 0` was on its way. After the promotion, 4 of 10 outcomes were `EXPIRED`.

**The cause.** The next run saw the new period on shard 0, and sent nothing. `HISTORY ENABLE` and a plain restore had the same gap.

**The fix.** `Authority::set_period` repeats its order until every shard has the period. It came with the [fenced settings](../../decisions/fenced-settings.md), in `fc8935ee`.

**The test.** The script.

**Wrong guesses.** None.

**The cost.** Each change of settings asks every shard two questions.
