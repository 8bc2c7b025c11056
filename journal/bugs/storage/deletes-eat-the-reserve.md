# Deletes used up the reserve of full disks

Deleting sets took the whole reserve of full disks before it freed anything, and deletes now wait until earlier ones have been compacted.

**Who found it.** An independent model's test of storage. It guessed that sets which expire together would do the same, and they did.

**How it showed.** Disks of 200 MiB filled with sets of 100 members, and one client deleted keys. The disks ran out, and reads, deletes and writes all failed from then on, after a restart too.

**The cause.** A set's deletion logged each member's name, and the engine stored each again, so it first took more than it would free. A delete was charged nothing for that. Level 0 then outgrew the room that its compaction needed.

**The fix.** Space counts as free only once it is.

- A full disk [counts what it logs](../../../shell/storage/src/space/unreclaimed.rs) until the reclaimer has compacted it, with no view in the way. Once a quarter of its reserve has gone, it may log a quarter of what is left, and then says that it is *reclaiming*. It may always log a sixty-fourth of the reserve, so a cure stays possible.
- Its leaders then delete nothing: not for a request, nor for expiry, the retention of outcomes or history, or a split. A leader waits ten seconds for a follower that it can do without, and then leaves it behind.
- A full shard puts only 64 KiB of deletes, or one request, into each entry, so little is in flight when a disk objects.
- Below four times the reserve, a collection is deleted by one change to a range. The sweep kept to those small entries there too, which [made it crawl](expiry-crawls-on-nearly-full-disk.md).
- The ballast is given up as soon as the next compaction needs its blocks.

**What failed.** The first fix ("Hold deletes back until a full disk has freed the earlier ones") saved space only while disks were full. Once they were not, the sweep of twelve shards logged 19 MB in half a second, and the disks ran out as before.
With the second, eight clients that sent `SPOP` still made one node's compaction fail. It had kept its ballast while it counted those blocks as usable, and had forgotten the burst that had just filled it.

**The cost.** On full disks a delete can get `OVERLOADED` for as long as a compaction takes, and so can a read of an expired key. That is a second or two on a small disk. It was not measured on a large one, where a pass can take hours and about 200 MiB of deletes fit before it. On a nearly full disk, deleted ranges slow reads a little until they are compacted.

**What is left.** One request is admitted whole. So one that removes more than a third of the reserve in single members, as a vast `SPOP` or `HDEL` can on a disk of a few hundred MiB, is as dangerous as a write of that size.

**The tests** are `tools/defects/deletes_eat_the_reserve.py` and `sets_expire_into_the_reserve.py`, the shard's [`full_disks.rs`](../../../core/shard/tests/protocol/full_disks.rs), `deletes_wait_until_a_full_disk_has_really_freed_the_earlier_ones` on a real file system, and two of Raft's whose names begin with `deletes_wait`.
