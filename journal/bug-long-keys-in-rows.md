# Long keys multiply what a small request logs

This bug is open: every row of a hash or set repeats its key, so small requests on keys of kilobytes can make many shards log tens of megabytes at once, far beyond `--memory`.

**How it showed.** One node had `--memory 256MiB`, two threads, 16 shards, history on, and keys of 4 KiB.

| request | peak | at the next start |
|---|---|---|
| one `DEL` of 1,600 sets of 58 members | 805 MiB | 400 MiB |
| the same as 16 `DEL`s at once, one for each shard | 742 MiB | 273 MiB |
| a block with one `SPOP` of 7,000 members for each shard | 692 MiB | 252 MiB |
| 320 sets of 1,000 members that expire together | 458 MiB | 371 MiB |

Restoring 255 of those last sets took 365 MiB. Under a hard limit, a start that needs too much may fail again and again. Give the node more memory until it has started.
A `DEL` of 3,200 sets of 1,000 members with short keys stayed within 171 MiB.

**The cause.** A shard may log 32 MiB for one request, and nothing adds that up over a node's shards. A coordinator weighs a write by what was sent, and sees only the keys. Whether a set is deleted by one change
goes by the memory of its members, and counts the repeated key only above 8 MiB. The budget for log entries holds back those that already exist.

**Ways that were weighed, and not built.** A coordinator could add up what its participants will log, as it does for edited strings. That leaves the second and the last row of the table, and refuses deletions that succeed today.
Deleting more sets by one change leaves `SPOP`, and 8 MiB for each shard. A sound fix needs room that a node's shards share, and that an intent reserves before it votes.

**The test** is the script `long_keys_in_rows`, which is an expected failure. It has twelve shards and no history, and the node grows to about 660 MiB.

**The cost.** Nothing has changed. Keep the keys of hashes and sets short.
