# Retiring outcomes

**Conclusion.** Each shard logs a cutoff that only rises, and refuses any UUIDv7 ID from before it, so an outcome can be deleted without its ID ever running twice.
The walk over all receipts that is described below is superseded. Receipts are now stored in the order of the time in their IDs, so deletion stops at the first young one.

## The problem

Every transaction with an ID leaves a receipt. At 600,000 a second that is 52 billion a day, so someone will want them gone. But a
missing receipt means "never ran": delete one, and a late resend pays twice. Whatever is deleted, the shard must still be able to tell,
from the ID alone, that it may have had an outcome. A UUIDv7 carries its time, so only such IDs are retired.

## Who says that an ID is too old

| option | verdict |
|---|---|
| Compare the ID with the wall clock on each request | Wrong. A clock that leaps ahead deletes receipts, and when it comes back, or another node leads, those IDs look young and run again. |
| A RocksDB compaction filter | Replicas would delete at different times, by their own clocks, and their rows could no longer be compared. |
| A period in the shard map | Each shard would still have to log what it had deleted. |
| **A logged horizon on each shard, which only rises** | Built. The others were only argued. |

Deletions follow the horizon in the same log, and `EXPIRED` waits until the horizon has committed, so no successor disagrees. An ID
behind the horizon is refused even if its receipt is still there. So a retired receipt is never looked at again, and can be deleted
without going through the cache or the claims. A backup takes the highest horizon of all its shards, since the new cluster divides the slots differently.

A horizon that only rises has a danger of its own: one wrong clock, for one moment, would refuse every new ID until real time caught
up. So it moves at most twice as fast as the monotonic clock. Refusing an ID early is always safe; this only keeps it rare.

## Finding the old receipts

Receipts are ordered by a hash of the ID, and not by time. An index by time would add a row to every transaction, on every replica,
whether or not retention is ever used. A paced walk over all receipts costs nothing until it is switched on. It looks at 512 in each
20 ms sweep, so it keeps up with a shard that commits well under 25,000 a second, but a pass over a billion takes 11 hours, and
receipts outstay their period by up to that. Its place is logged with the horizon, so elections do not starve the far end.

## Measured

One node with 150,000 receipts of 750 bytes, and then `RETENTION 1`. Within 5 s the engine's files had gone from 140 to 51 MiB. They stayed
there while the node was idle, presumably because the last deletions were still in its write buffer; a backup then found no outcomes. The
receipts' files are set to be compacted when they are dense with deletions. That setting was not measured apart.

With a rule taken out, of 200 simulator seeds: a horizon that may fall fails 7, and one that is not logged fails 18. Three finer rules
(`horizon_committed`, `horizon_paced`, `expired_after_holders`) are caught only by their stories in `core/shard/tests/protocol/receipt_gc.rs`.
