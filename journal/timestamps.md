# Timestamps without an oracle, and without trusting clocks

**Conclusion.** Timestamps come from hybrid logical clocks, with no oracle and no bound on skew. Each shard reports its newest commit, and a read goes again if that is later than its snapshot.
The five promises therefore hold whatever the clocks say. Only strict serializability needs clocks that agree.

**The problem.** A snapshot across shards needs one order of commits. Three million reads a second
rule out asking anybody central for it, and the promises must hold with clocks that are hours out.

| option | a read costs | when clocks are wrong |
|---|---|---|
| a timestamp oracle, as in TiKV | one more round trip, to one place | nothing happens |
| a bound on skew, as in CockroachDB | restarts within the bound | stale reads |
| waiting out the uncertainty, as in Spanner | nothing, but commits wait | stale reads |
| **each shard reports its newest commit** | a second round when one is later | more second rounds |

The first three were argued from others' published experience, and not built. Ours needs no
assumption for the five promises. It needs clocks that agree to within a commit's duration only for
*strict* serializability, and they keep themselves in step: every envelope carries its sender's, and
a clock only ever moves forward.

## What follows from it

- **One version on disk.** Older ones are an undo log in the leader's memory, kept for a second. A
  read that needs more starts again. Keeping versions in RocksDB would have meant a seek for every
  read and a collector; this way a hot counter's thousands of versions a second never reach it.
- **Undo, not copies.** Different fields of a hash, and shared adds, can be resolved out of timestamp
  order. An undo entry for an add *subtracts*, so any subset of them can be left out.
- **No tombstones.** A missing key's version is the latest deletion that the shard has forgotten. So
  `WATCH` never misses a key that came and went, but can fail needlessly on a missing key after an
  eviction or an election. [docs/guarantees.md](../docs/guarantees.md) says so.
- **The ceiling runs 500 ms ahead** and is raised when half of that is left, so steady reads never
  wait for it. Clocks jump by up to that much at a failover.

**What went wrong.** A leader that inherited a floor above every clock refused all writes; the
simulator found it ([bugs.md](bugs.md)). And for a quarter of an hour reads were allowed to pick a
timestamp *earlier* than their own clock, which kept every promise and broke strict serializability
([fast-reads.md](fast-reads.md)).
