# Restoring each shard by itself

**Conclusion.** A backup keeps each shard's changes apart, and folds them into sorted *layers* as it goes. A restore merges a shard's pages with its layers as they pass, in one pass and in bounded memory. All of that is jobs, which a node can run against a bucket by itself, [in a child process](job-processes.md).
On four busy cores, 3.6 million trades took 120 seconds to restore and now take 7. **What is left is the nodes' cost of writing each row three times,** and above all the one engine thread of a small node.

## The problem

After an exploit, the game is down for as long as a restore to a moment takes. A restore kept every field that had ever changed, so its memory grew with the trades, and it read all segments again for each group of shards that fitted. One hour of the peak would have taken two weeks.
Every byte of a backup also passed through one node and one process. And the simulator tested a second copy of the command's logic.

## The options

Only the last was built. The others were judged from the code.

| option | verdict |
|---|---|
| Fill the pages, and have the shards replay the changes as a standby does | It needs no sorting, but every trade then goes through a cache, Raft and three engines. That is 14 million changes for 2 million items. |
| Upload the engines' rows as [files](row-files.md), and replay each Raft log | A log's rows have no commit timestamps, so they cannot be cut at one moment across shards. The files would also tie a backup to the layout of rows. |
| Take new pages from the shards every hour | Each costs the cluster a full read, and is not incremental. |
| **An external merge sort, whose runs are kept** | The same code makes a base, bounds a restore's memory, and reads older backups. |

## What had to be decided

**Packs and segments.** One object for each shard and checkpoint would be 40 million a day for 480 shards. So a job puts its shards' pieces in one pack, and readers ask for ranges. A segment now only lists the pieces, each with its span and its dates, so choosing a moment reads a few pieces and not all.
An older segment is given such a list while it is checked, and is then read by ranges too.

**A field that came and went is forgotten,** if it came after the last page. That keeps a shard's net changes no larger than its data. Eight layers of one level are merged into one of the next.

**A base asks nothing of the shards.** It is made from the backup's own files, beside the checkpoints. In the run below, bases took 332 MB for 1,022 MB of changes.

**The order of a shard's entries has changed,** and a restore that goes on counts them. So the shards note the new order under other numbers, and a restore that an earlier release began sends everything again.

**A node's failure is never the command's error.** A job goes to the leader, then to another node, and then to the command. So no error needs a form on the wire, and only the command has the long patience and the small requests for slow links.

**`async` without a runtime.** The core's functions wait for shards in straight lines. The command and the nodes block inside them, and the simulator polls them every 10 ms. It now also kills the command, runs jobs twice, and resumes restores.

## Measured

All runs were on four cores that others were compiling on, so processor times say more than the wall's. The new builds had the `quick` profile. The backup had `peak` on 50,000 players for four minutes, and was restored with `--buffer 64MiB` into three nodes on the same cores. Each row is one run, and the new builds' coins, items and a sample of the IDs were checked.

| | trades | seconds | the command's CPU | the nodes' |
|---|--:|--:|--:|--:|
| `b6749427` | 3.6 million | 120 | 125 | 47 |
| one pass, from that same backup, which has no bases | 3.6 million | 11.0 | 22 | 20 |
| from a backup that has bases | 3.3 million | 7.1 | 5.6 | 18 |

With `--until`, a quarter of those trades (0.8 million) took 2.6 seconds where all took 7.6.

The command's peak was 490 MiB before, and is 340, most of which is twelve jobs' files and batches.

A checkpoint of thousands of rows that deletes none and hardly repeats any now goes past the engine's stage. In two pairs of runs on still busier cores, a first form of that took the engine's threads from 7.2 and 6.6 seconds to 5.3 and 5.0, and the restore from 13.5 and 13.1 to 10.9 and 11.0.

These used one Versity gateway on the same cores, and `peak` with 48 values of 2 KB for each player. They are milliseconds of CPU for each MB of the backup, with what idle nodes use.

| | backup: the command, all nodes | restore: the same | the busiest node over the average |
|---|---|---|---|
| 3 nodes, through the command | 4.6, 5.8 | 4.9, 20 | 1.1 |
| 3 nodes that use the bucket | 0.3, 6.1 | 0.1, 25 | 1.1 |
| 24 nodes that use the bucket | 0.3, 15 to 20 | 0.2, 29 to 40 | 1.2 |

So a core backs up 160 MB a second, and restores 40 with all three replicas. Twenty-four nodes on four cores, with 34 or 68 MB each, cost more for each MB. Whether that is only their crowding and their first connections has not been shown, and needs real machines.

**By these figures, 40 machines of four cores restore 4 TB of such values in 11 minutes,** after a check that reads it all. Small rows are dearer: 500 MB of items and outcomes took 24 seconds of CPU, at which 4 TB take 20 minutes. Neither counts compaction that a longer run would need, or a bucket's own limits.

## What went wrong

- **Among 24 nodes, the first host did four times its share.** A client that follows the members knows about nine of them, and silently began at the first host if it was told to begin at any other. No test has so many nodes, and only each node's CPU showed it.
- **The manifest's JSON was first put in the core.** Linking `serde_json` there broke the type inference of a dozen unrelated tests, so the command encodes it.
- **A shard dropped an order to finish** that came before its engine had the entries, and half a second passed until it came again. It now keeps the order.

## What stands in the way

- The engine's thread takes 5 of the nodes' 15 seconds, and a node of up to four workers has one. The workers take 6, since an entry is decoded, checked and encoded again on its way to the leader. No function has over 5%, besides first touches of memory.
- The check reads every file, although a restore from a base needs few of the packs. A day at the peak is 20 TB, so a large cluster should begin a new backup daily.
- One job restores one of the backup's shards, so a cluster with far more shards than the backup has gains nothing from them.
- A standby's shard reads all pieces of each shard that shares a slot with it. Its leaders still apply patches through their caches.
