# The check took a read that reserves several keys for a read of one

This was a fault of the simulator. In seed 8305219 of `8ef13f52`, a read found a key missing that had existed at the read's timestamp.

**The cause.** A read of several keys may [include later expiries](../../decisions/whole-keyspace.md). This one read a single key and reserved two others, so its coordinator counted three keys, and the check counted one.
The answer was right. The key's expiry was the next thing that happened to it, and came 90 ms before the answer.

**The fix.** The check counts reserved keys as the coordinator does. The expiry must still have begun before the answer, and no later read may miss it.
