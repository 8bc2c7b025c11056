# A block's `TIME` ran backwards among members, and its lifetimes ended early

An anchor now tells a block the time only if the block sets no lifetime, and shares no member or field across shards.

**Who found it.** An independent model's test of the work that followed `46479ff47`, which does not have it.

**How it showed.** In `tools/defects/block_time_runs_backwards_on_members.py`, one block in 25 was told an earlier time than the commit before it on the same sorted set. In `block_lifetime_ends_before_its_time.py`, a lease ended up to 314 ms before the block's `TIME` plus its lifetime.

**The cause.** [The cure for slow timed blocks](timed-block-collapses.md) has the anchor read the time once all keys are held. But a member's lock shares its key with blocks that have other anchors, and the block's other steps still count from the session's time.

**The fix.** Such blocks are told the time by their session again, which checks the version of each key.

**The cost.** They take turns on a busy key, at about a fifteenth of the rate, as they did in `46479ff47`.

**The test.** The two scripts, and `a_block_is_told_the_time_by_its_session_if_it_sets_a_lifetime_or_shares_members_across_shards`.
