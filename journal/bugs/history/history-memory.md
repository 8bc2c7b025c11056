# One page of a key's history took a node far beyond its memory

A coordinator now learns the size of a transaction's old values before it fetches them.

In `tools/defects/history_memory.py` one `HISTORY KEY` took a node of 256 MiB to 725 MiB. The coordinator gathered a transaction's records from every shard with no bound on their sum.
The cause, the fix, the tests and the cost are those of [the transaction that stopped the feed](feed-large-transaction.md). In addition, the shards that are asked for one page now share 4 MiB, where each could return 1 MiB.
