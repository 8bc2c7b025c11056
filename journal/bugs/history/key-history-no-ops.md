# Writes that changed nothing made a key's history unreadable

A page of a key's history now ends after a bounded number of fruitless reads, and a run of writes that change nothing is skipped in one step.

**How it showed.** In `tools/defects/key_history_no_ops.py` a client keeps giving a set the expiry time that it already has. Its history of two lines took seconds, and twelve such requests stopped the feed.

**The cause.** Such a write raises the key's version, so its record must be in the key's chain. The walk followed every link with no limit, and held one of the shard's four places for queries meanwhile.

**The fix.** A leader remembers up to 256 keys whose last write changed nothing, and points the next such record past the whole run. That is only a shortcut, which an election forgets.
So a walk also ends after 256 buckets that gave it nothing, and returns a cursor from which the next page goes on.

**The test.** `writes_that_change_nothing_do_not_make_a_page_of_a_keys_history_slow`.

**Wrong guesses.** Not counting such a step as a write would keep it out of the chain, but a `WATCH` must notice it, as in Redis.

**The cost.** A page may now be short or empty although `next` is not nil. The format between nodes changed.
