# What a restart may trust after a failed sync

**Conclusion.** A node whose sync fails exits and keeps its files.
At every start it copies the newest log files and syncs the copies, because rewriting them in place was shown to lose an acknowledged write.

## The problem

A failed sync used to count as damage. The node wrote a file called `DAMAGED`, and then erased its directory to rejoin as a new node. When shared
storage failed for one second, all three nodes did so, and the cluster was gone although every acknowledged byte was intact.

So the node must stop and keep its files, and a plain restart must work. That brings back the danger that erasing had avoided. When Linux fails to
write a page, it reports the error once and marks the page clean. The next process reads the page from the cache, finds its checksum good, and
appends to it. Its own syncs succeed and it acknowledges more writes. After the next power cut there is a hole in the log, before those writes.

## How it was tested

A preloaded library that makes `fsync` return an error shows that the node stops, but the data still reaches the device, so it cannot show the hole.
`scripts/failed-writeback` runs one node on ext4, on a loop device whose backing store fills up. The kernel then really fails to write 800 KB of the
log. The node is restarted and acknowledges another write. Then the file system is mounted afresh, which loses the cache. The kernel was Linux 6.18.

## Options

| before the log is used | result |
|---|---|
| Do nothing. | The acknowledged write was lost: "the log ends at write 7, but 14 was synced". |
| Write the newest file's bytes again in place, and sync. | **Lost in the same way.** |
| Drop the file's pages with `POSIX_FADV_DONTNEED`, write it again in place, and sync. | It survived. |
| Write a copy of the file, sync it, and rename it over the original. | It survived. |
| Leave a marker file after the failure, and repair only then. | Argued. A disk that cannot sync cannot be trusted to keep a marker. |
| Write the log with `O_DIRECT`. | Argued. It would change the hot path to cure a rare fault. |

The copy was chosen, because dropping pages is only advice, which the kernel ignores for a page that is in use. It is made at every start, of the newest
file of each of raft-engine's two sequences, which is about 32 MiB at most. A disk with no room for the copy falls back on the third way.

With the copy and the read-only checks, a node with 300 MB of data took 0.49 to 0.60 s to start, in four starts, where it had taken 0.18 to 0.26 s.
Those figures are rough: the machine was busy, and the new build was less optimised than the old.

## What went wrong

Writing in place was built first, in "Never delete data on one node's judgment, and keep copies apart", and passed every test that used the preloaded
library. It was replaced in "Copy the log's end after a restart, and keep a new cluster off its old addresses". The likely reason for its failure is
that ext4 marks new blocks as unwritten until their first write succeeds, and does not try that conversion again while the pages stay in the cache.
That would explain why dropping them helps, but it was not confirmed in the kernel.

## The rest of the rule

- After a failed sync the log changes no file. Its sync cannot return the error, since raft-engine would panic. So raft-engine could otherwise have
  deleted old files in the belief that it had copied their entries aside.
- A read that fails also stops the log. raft-engine takes any error in its newest file for a torn end, and would cut the file there.
- RocksDB needs no such repair. It writes each table once and lists it only after its sync, and it writes a new manifest whenever it opens.
  But it [must delete nothing](../bugs/storage/failed-manifest-sync.md) if its options are changed after a sync of the manifest has failed.
- A write that finds no space waits for some. A *sync* that finds none stops the node, like any other failed sync.
- The process exits, and does not open the disk again by itself. A supervisor can restart it, and the operator sees that something is wrong.
