# A script that called TIME left its leader

A one-key script that called `TIME` ran in its session if its ID or an add was on another shard.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** A rate limiter fell from 7,000 calls a second to 300, and most calls were refused.

**The cause.** Since `42a8cbca` a leader told the time only to a transaction on one shard, because it cannot see the other parts.

**The fix.** The coordinator sees every part. It withholds the time only if another shard has a script or a step with an order to keep.

**The test.** `tools/defects/timed_script_leaves_its_leader.py`, and `a_leader_tells_the_time_unless_another_shard_has_a_script`.

**Wrong guesses.** None.

**The cost.** A time of zero in a request needs version 2. Until then, a transaction with scripts on two shards runs them in its session if they use a lifetime.

## Beside a read of another shard

Beside a `GET` or a `SET` on another shard, such a script still ran in its session. That cost was first listed as three quarters of the rate, and only for a busy key on the other shard. An independent model's test of programs written for the last release found it far higher if the script's own key is busy. 300 callers ran a token bucket on one key, beside a `GET` of an idle key on another shard. In four seconds 663 committed and 326 were refused, against 29,467 without the read. The last release runs both at one rate.

The sessions took turns on the bucket. Now its leader [tells the time as the anchor](../../decisions/lent-keys.md#time), while the other key is held. `tools/defects/timed_script_beside_own_key.py` and `a_timed_script_stays_at_its_leader_beside_a_read_of_another_shard` hold.
