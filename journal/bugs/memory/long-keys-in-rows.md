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

**Ways that were weighed.** A coordinator could add up what its participants will log, as it does for edited strings. That leaves the second and the last row of the table, and refuses deletions that succeed today.
Deleting more sets by one change leaves `SPOP`, and 8 MiB for each shard. A sound fix needs room that a node's shards share, and that an intent reserves before it votes.

**An attempt that failed.** A hash or set whose key has over 256 bytes was deleted by one change as soon as its rows repeated 32 KiB of it, and a draw from one that would repeat over 1 MiB was refused.
That cured the cases above that were tried again, but smaller pieces add up just as well. These peaks are with 16 shards and no history.

| request | before | with the attempt |
|---|---|---|
| one `DEL` of 1,600 sets of 58 members | 883 MiB | 229 MiB |
| a block with one `SPOP` of 7,000 members for each shard | not measured | refused |
| a block with 448 `SPOP`s of 250 members | 995 MiB | 1,020 MiB |
| one `DEL` of 14,400 sets of 100 members, with keys of only 256 bytes | 892 MiB | 831 MiB |

With keys of 12 bytes, that last `DEL` still took 279 MiB. So a threshold low enough would reach ordinary keys. A set that is deleted by one change leaves no old values in history, and a large one's draws come from a pool,
so an `SPOP` that the previous build had prepared could remove other members than it had returned. The attempt was undone.

**The test** is the script `long_keys_in_rows`, which is an expected failure. It has twelve shards and no history, and the node grows to about 660 MiB.

**The cost.** Nothing has changed. Keep the keys of hashes and sets short.
