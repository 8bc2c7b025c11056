# A write overtook an expiry, and was deleted by it

While a stuck intent held an overdue key, a write that could share the key was acknowledged, and it vanished when the key was at last deleted.

**How it showed.** Trades were adding to one field of a hash when their coordinator died, together with their anchor's majority. Seconds after the hash's lifetime had ended, an `HSET` of another field was answered 1.
When the nodes came back, the field was gone. In Redis it would have made a new hash, with no expiry. `tools/defects/overtaken_expiry.py` shows it, at `dffd4bf` too.
An `ADD` to a counter was lost in the same way, and a guard could pass on a key that had long been due to go.

**The cause.** A request that meets an overdue key starts its deletion, and then queues behind that. But the deletion is a job like any other, and no job waits for an intent that is stuck, or joins a queue that is full.
So it was refused, and the request found nobody ahead of it.

**The fix.** A job that could have its locks is refused if any of its keys is still overdue: as blocked if an intent on that key is stuck, and otherwise as busy.

**The test.** `no_write_shares_an_overdue_key_with_an_intent_that_is_stuck` tries a field, a counter and a guard.

**Wrong guesses.** The deletion could be made to wait whatever holds its key. Writes would then wait out their deadlines and get `OVERLOADED`, although the cause is a lost shard.

**The cost.** Once a key is overdue, the writes that could have shared it with a stuck intent get `UNAVAILABLE`, as all other writes to it did. On a shard that has expiring keys, each write looks at its keys' times once more. The formats are unchanged.
