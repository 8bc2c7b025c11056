# CPU for each trade

**Conclusion.** The main cost of a trade was the fixed cost of a worker's turn, and not the commit protocol. So a node has fewer workers than cores, and a busy worker pauses between turns.
Two results here are superseded: the default is now [three workers for four cores](read-tail.md#how-many-workers), and [huge pages are now used](twice-the-trades.md).

**The problem.** The first version took 730 µs for a `swap` and its reads, where one PostgreSQL on the
same kind of host took 834. The aim was 0.6 of PostgreSQL's. [first-measurements](first-measurements.md)
has the final figures; these are the steps.

All runs: 3 nodes on 12 cores, 5 to 10 seconds, once each, in virtual machines whose hosts differed by
up to a factor of 1.5. **Compare only within a row or a table.**

## The least that a trade needs, and what it took

A two-shard trade needs two log entries that anyone waits for, and six messages between coordinator
and shards. Counted on one node at 14,000 `peak` trades a second, the first version was already
batching: fewer than one entry and about a third of a sync for each trade that the node coordinated.
But it took 10,700 turns a second, and the profile showed what a turn costs:

| share of the CPU on `swap` | |
|---|---|
| 52% | the kernel; 15 points of that are waking a thread and switching to it |
| 17% | compaction; 3 points of that are CRC32 computed in software |
| 5% | copying bytes |
| under 2% each | any one function of Tallyport's own |

So the commit protocol was not the cost. **Turns were:** each pays for a poll, a write to each peer and
a wake-up for each sibling, however little it carries.

## Fewer workers

| workers on a node's 4 cores | `swap`, µs (trades/s) | `peak` at 22,000/s, µs | `peak` at 19,000/s: µs, read p99 |
|---|---|---|---|
| 4 | 727 (10,700) | 391 | |
| 3 | 590 (13,600) | 333 | 449, 10.4 ms |
| **2** | 530 (13,600) | 271 | 324, 5.3 ms |

(Each column is one host. The rows of the first two also differ a little in shards and in settings of
the log.) This was the largest gain, and it was a surprise that latency improved too. Workers take
more and thinner turns until they fill whatever cores there are, and then they queue for those cores
behind the log's and the engine's threads. The default became one worker for two cores ([it is now three for four](read-tail.md)). The price is a
lower ceiling when latency does not matter: three workers kept up with 40,000 `peak` trades a second.

## Naps

A busy worker can sleep between turns, deaf to its sockets, so that nobody pays to wake it.

| least time between turns, at 22,000/s | µs a trade | read p50 / p99, ms |
|---|---|---|
| none | 441 | 0.9 / 6.7 |
| 120 µs | 387 | 1.6 / 5.1 |
| 250 µs | 337 | 2.3 / 6.4 |

With two workers at 19,000/s, no naps gave 387 µs and a read p99 of 2.6 ms, and 150 µs gave 324 and
5.3. It is a real trade between CPU and latency, since a read passes through five turns. We took
100 µs, and only while a nap would gather at least four inputs, so a lone client never waits for one.

## Tried and not kept

| | result |
|---|---|
| syncing the log at most once a millisecond | 4 to 5% less CPU, for 1 ms more on every commit, and so on the reads that wait for one |
| the engine's thread at idle priority | once a much better tail, once a collapse to 2 s as it starved |
| the engine's thread at nice 5 | a better tail twice, a worse one three times |
| checkpoints every second, not five times a second | worse, in a run at 40,000/s that was overloaded already (p50 14 to 890 ms) |
| four entries and eight rounds in flight, not two and two | the same |
| huge pages, and an allocator that never returns memory | 332 µs either way |
| one led shard for each worker, not two | 2 to 15% less CPU. Not the default, because shards cannot split, and a cluster must be able to grow |
| clients that send to a key's leader | 0 to 6% less CPU; left to the client (`--to-leaders`) |

These were settings changed by hand, so no commit holds them.

## Kept

- RocksDB is compiled to use the processor's CRC instructions (3.4% of the profile on `swap`).
- An intent no longer logs the value that a guard compared: a quarter of `swap`'s log, by arithmetic.
- Reads carry leader acks ([fast-reads.md](fast-reads.md)).

The allocator was later changed, for memory and not for speed ([endurance.md](endurance.md)).

## Not tried

A participant still logs a large value twice. A hash's head row is rewritten with every field, for its
version. Both are a few percent by the profile.
