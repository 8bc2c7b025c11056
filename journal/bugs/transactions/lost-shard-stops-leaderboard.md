# One sale that waited for a lost shard stopped a whole leaderboard

A write now passes a stuck intent on its collection once its own timestamp is sure to be the later one.

**Who found it.** An independent model's test of the work that followed `46479ff47`, which does not have it.

**How it showed.** In `tools/defects/lost_shard_stops_whole_leaderboard.py`, a sale had intents on one member of a sorted set, one of a set, and an append. Its anchor lost its majority. Every write to another member then got `UNAVAILABLE`, on a healthy shard, for the whole outage.

**The cause.** To keep [the order of real time](../../decisions/shared-collections.md#the-order-of-real-time), a write waits for news of the intents on its collection. A lost anchor gives none.

**The fix.** No anchor commits an attempt at a timestamp more than four seconds after its start. Once this shard's hybrid clock is past that, a stuck intent is *overdue*, and any write here follows it whatever its outcome. Writes wait only for the intents that are not overdue. The gate of a count uses the same bound, and it rests on no clock's rate.

**What is left.** Such writes are refused for the first four seconds. After an election the intent still holds the whole collection, and a list still cannot be read.

**The cost.** A lock on a shared collection keeps a second index of its writers.

**The tests.** The script, and `an_intent_whose_anchor_is_lost_blocks_only_its_own_member_once_it_is_overdue`, which also shows that no write passes too soon.
