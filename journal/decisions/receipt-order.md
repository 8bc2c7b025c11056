# Receipts that do not get dearer as they pile up

**Conclusion.** Receipts are in order of their IDs' times, which now lets them be [sealed](sealed-chunks.md). The example `engine_cost` has replaced `receipt_cost`.

A receipt is written once and kept for ever. Its row was named by a hash of its ID, so new receipts fell evenly among all the old ones.
Every compaction rewrote old receipts, and every new ID was looked for in filters that grew without end.

## The decision

A receipt whose ID ends in a UUIDv7 is named by the time in that UUID first ([`row_keys.rs`](../../core/shard/src/row_keys.rs)). New receipts then lie together at the end of their shard's range.
Other IDs keep the hashed order, and its cost. Retention now stops at the first receipt that is too young, where it used to read them all.

| option | verdict |
|---|---|
| Order by the leader's clock, or by the commit's timestamp | Rejected. A resend carries only its ID, so it could not find the row, and promise 3 would need a second index with the old cost. |
| A column family for each day, dropped whole by retention | Not built. A checkpoint must be atomic across families, and a client's false time would make a family. |
| **The time in the ID, in one family** | Chosen. The row's name is a function of the ID alone. |

Since no clock is asked, an ID has the same row on every replica, after any move and after a restore. A backup holds IDs and not rows' names, so its format is unchanged.
A false time costs only speed, and an ID from the future is kept until retention reaches it. Log entries name rows, so the peer format had to rise with the disk format: a new node that followed
an old leader would have stored receipts where it never looks. The simulator now gives most IDs a UUIDv7 in every run, and one in twenty of those a time in 1970, an hour ahead, or at the end of time.

## Measured

    cargo run --release -p tallyport-storage --example receipt_cost -- timed 25 8

This drives one node's engine alone, with 18 shards. At a scale of 8 its buffers, files and levels are an eighth of those of `--memory 2GiB`, so 25 million receipts lie in levels as 200 million would.
The CPU is that of the engine's threads, on a busy machine. Each column is one run.

| scaled, millions | hashed: µs | bytes written | new IDs that read a file | **by time:** µs | bytes written | new IDs that read a file |
|---|--:|--:|--:|--:|--:|--:|
| 0 to 5 | 2.9 | 297 | 3.4% | 2.8 | 298 | 1.2% |
| 5 to 10 | 4.9 | 501 | 5.4% | 3.0 | 396 | 1.5% |
| 10 to 15 | 4.3 | 552 | 5.2% | 2.8 | 374 | 1.7% |
| 15 to 20 | 5.5 | 690 | 6.1% | 3.7 | 492 | 1.6% |
| 20 to 25 | 5.3 | 732 | 8.9% | 3.4 | 383 | 1.3% |

At full scale (`timed 200 1`), the first three forties of millions wrote 318, 416 and 414 bytes a receipt, and 0.2% of new IDs read a file. They took 3.0, 3.3 and 4.8 µs, the last beside three bulk loads.
That run was stopped for want of time after 120 million.

**In time order the cost rises by about a third and then stays level. In hashed order it has risen 2.5 times, and is still rising.** A receipt takes about 80 bytes either way.
No whole cluster with 200 million receipts has been run, so the effect on a trade's latency is not measured. Storing the UUID in binary would save 20 bytes, and was not built.
