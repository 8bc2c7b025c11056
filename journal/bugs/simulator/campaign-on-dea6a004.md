# Three seeds that failed on `dea6a004`

One was a fault of the checker, one was a new bug of `recover`, and one met a known late refusal. Replay them at that commit, since seeds change course with the code.

## Seed 450001753: the checker could not date a lifetime

**How it showed.** `Serializable` failed, because a key expired 7 ms later than the model expected. All else was equal.

**The cause.** A block with a script and a `PEXPIRE` was merged with 24 other statements into call 7598. Its lifetime counted from the time that its script was told, 16.500, where the node's bound on the agreed time was 16.493. The check allows that time, and had recorded it.
But `restart_of_scripts` accepted a time only if the block alone explained all that the commit had left. Thirteen increments followed the block in that commit, so no time did, and the check fell back on 16.493.

**The fix.** The check takes the allowed time that leaves the fewest differences. It allows no new times, and the whole commit must still match the model exactly. With only this change, the seed passes at `dea6a004`.

**The test.** `a_lifetime_is_dated_although_later_statements_of_its_commit_change_keys`.

## Disaster 430003499: a part that was listed as applied is lost

**How it showed.** `TrueReasons` failed, because `{1}key-93` was listed as `Pending` and was absent after the recovery. The transaction was acknowledged, and its other two keys were present.

**The cause.** Its anchor was shard 1, and its participants were shards 2 and 4. The survivor was cut off with both intents and neither resolution. Shard 2 had the anchor keep the commit. Shard 4, which a split had made and which still had its first leader, said `Resolved`: it credited the survivor with batch 27, and the resolution was in batch 25, but those were counted from different starts.
The anchor trimmed its log, so the recovery completed shard 2's part and aborted shard 4's. The listing called the transaction in doubt, and showed both parts as applied by the recovery.

**Is it new?** It was not listed. The loss is [fixed](../recovery/trimmed-commit.md#the-first-leader-of-a-new-shard), and so is [the listing](../recovery/listing-applies-lost-part.md). It was a gap in `16c5899b`, before which no commit was kept and both parts would have been lost. The false line of the listing needs a commit that is kept for only one participant, so it came with that change.

## Seed 450001088: a refusal after 3.13 seconds

**How it showed.** `Answered` failed for exchange 2324, a script across shards, on an overloaded cluster that was splitting shards and adding replicas.

**The cause.** It was the 19th of 274 statements on its connection, many of them scripts. The node read it at 4.237, and it reached the head at 6.129, behind 18 that were served. Its time began again there, as each one's before it had. In `Arrivals::note_served`, that is the rule for a client that is far ahead. Two tries were outdated, and the third was refused with `OVERLOADED` at 7.364, which is 1.24 seconds after the reply before it.

**Is it new?** No. It is the [late refusal behind successes](../connections/late-refusal-behind-successes.md), whose row now mentions bulk loads. The simulator demands 3 seconds from the read, and was left so.
