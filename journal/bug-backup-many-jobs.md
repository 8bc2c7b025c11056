# A backup with many jobs can take a small node beyond its memory

Each job of a backup may fetch a whole transaction at once, and the node counts none of them; this is open.

**How it showed.** In `tools/defects/backup_many_jobs.py`, a node of 256 MiB leads 64 shards that each have a transaction of 7 MiB to be copied. With `--jobs 64` it reached between 557 and 698 MiB. With the default of four it reached 191.

**The cause.** A backup's pages do not wait for a turn as a consumer's do, since one at a time they could not keep up with many shards. [The bounds on loads and links](bug-feed-leader-memory.md) do not cover a page that awaits its leader's seal, or that is on its way to a client of the same node.

**What has not been tried.** A shard could say that its next record is huge, and the command could fetch only a few of those at once. Slowing the loads instead would let requests time out behind the loads of earlier ones.
