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
  eviction or an election. [docs/guarantees.md](../../docs/guarantees.md) says so.
- **The ceiling runs 500 ms ahead** and is raised when half of that is left, so steady reads never
  wait for it. A new leader [waits out](../bugs/clocks/effect-before-cause.md) what is left of it at a failover, but not at a planned transfer.

**What went wrong.** A leader that inherited a floor above every clock refused all writes; the
simulator found it ([bugs.md](../bugs/simulator/first-seeds.md)). And for a quarter of an hour reads were allowed to pick a
timestamp *earlier* than their own clock, which kept every promise and broke strict serializability
([fast-reads.md](fast-reads.md)).

## Clocks that drove themselves apart

The independent check recorded a snapshot that was not strictly serializable, on five nodes with one wall clock and no fault. One `INCRBY` was acknowledged, a second was sent 5 ms later,
and an overlapping `MGET` saw only the second. The cluster had moved about 15 leaders two seconds before, so the first guess was that their leaps add up and leave the clocks apart.
That guess was wrong, because a clock that has leapt goes on ticking, and the others catch up at its next message. Reading the code showed three other causes.

| cause | cure |
|---|---|
| A worker reads the time once for a turn. A message that arrived 10 ms into the turn raised the clock by 10 ms, and the next turn added the same 10 ms again. So busy workers kept overtaking each other, each by up to the length of a turn. | An observed timestamp raises the reading at once, but counts on only from the next reading of the time. No clock can now overtake the one that it follows. |
| A request that was read late in a turn could commit at the turn's start, before it was sent. | The driver already reads the time around every 16 requests, and now gives it to the clock. |
| A planned transfer made the new leader leap to the ceiling, as a failover does. | The old leader's last entry lowers the ceiling to its clock. If the transfer fails, the next read raises the ceiling again and waits for the log. |

Two other designs were argued and not built. Sending the old leader's clock with its vote is unsafe, since the third replica can elect the new leader while the old one still serves second passes.
A further pass cannot notice the fault, because two commits can always fall between a reader's visits to two shards. Only making commits wait would remove the need for agreeing clocks.

The simulator missed this for two reasons. It gave every message the exact time, and `StrictOrder` excused any clocks that differed, whatever had made them differ.
It now gives messages the time at which the worker woke. `StrictOrder` also counts the leaps of the fastest clock, and at first allowed one for each election in a run with faults. It [now allows none](../bugs/clocks/effect-before-cause.md).
The mutants `clock_overtakes` and `transfer_leaps` put two of the causes back.

On three real nodes with no fault, ten seconds of `redis-benchmark incr` put a snapshot's timestamp 663 ms further ahead of the wall clock at `68ee86e`. After the change it gained nothing (-19 ms, on a busy machine).
