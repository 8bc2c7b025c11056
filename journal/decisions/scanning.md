# Scanning

**Conclusion.** A `SCAN` cursor is a slot and 16 bits of a key's hash, so it works on any node after any failure.
A scan lists candidate keys, and an ordinary snapshot read then says which of them exist.
That read also asks each shard for the keys that it has created since, and `DBSIZE` is such a read too: see [whole-keyspace](whole-keyspace.md), which overturns what is said below of counts and of missed keys.
Two details below are superseded: fields are now [ordered by a hash of their names](large-values.md), and keys' headers are stored apart from their fields.

**Problem.** `SCAN`'s cursor must fit in 64 bits, since clients parse it, and must work on any node after any
failure. With 2 billion keys a slot has 122,000, and one hash tag can put millions in a slot. The engine lags the
leader by a moment, and intents that are committed may not be applied yet. The rejected options were argued, not built.

## The cursor

| option | why not |
|---|---|
| A slot a page | 122,000 keys a page. |
| The slot and a count of keys to skip | Misses keys when others are deleted, and is quadratic. |
| The slot and the first bytes of the key | Keys in a slot share long prefixes. |
| A table of open cursors | Lost with its node, and needs a cap and a timeout. |
| **The slot and 16 bits of the key's hash, in the row's name** | Chosen. Two more bytes a row. Keys that share a cursor come together: two on average at 2 billion keys. |

A hash's fields follow its head in the engine, so the range query seeks past them instead of reading them.

Fields are *not* named by hash, because `HGETALL` is on the main path and returns them in order. `HSCAN` and `SSCAN`
therefore pass over the whole hash for each page and keep one range of hashes. To keep that from being quadratic there are at
most 64 pages, whatever `COUNT` says. That stalled workers, and was [later reversed](large-values.md).

## Seeing what the engine lacks

Waiting for the engine to catch up would cost each page a checkpoint's delay, and searching the cache would cost
as much as the cache is large. Instead the leader keeps a queue of keys created since the last stored batch, and adds the keys that intents
write. All that is only a list of candidates. An ordinary snapshot read then says which exist, so scans need no
rules of their own for intents, versions or expiry.

The price is that a key created between the listing and the read is missed. `SCAN` allows that, but it makes `KEYS` less than
a snapshot, and the reference says so. A listing at a timestamp would also have to name the keys deleted since.

`DBSIZE` cannot walk 2 billion keys in 3 seconds, so each shard logs its count with marks that it was writing anyway.
`FLUSHALL` is one transaction over a listing, and is refused above 50,000 keys. Deleting page by page would
have no limit, but a failure would leave half an economy, and so would a slip of the hand.

## Evidence

A test with real processes scans 120,000 keys, 117,600 of them in one slot, through three nodes in turn while other keys come and go,
and must find each exactly once. In the simulator, a listing must name every key that existed throughout, and a count must lie
between the keys that always and ever existed. With each rule taken out:

| rule taken out | failing seeds, of at most 500 |
|---|---|
| a listing names the keys that the engine lacks | 151 |
| and those that intents write | 9 |
| its leader confirms that it leads | 1 |
| a count names the keys that intents write | 7 |
| it waits for its batch and a round | 15 |
