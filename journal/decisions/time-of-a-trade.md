# The time of a trade, line by line

**A trade costs about three times what the prototype's does, and no one part of the gap is large.** One real waste was found, in the allocator. With more prefetching, that gained about 8% at the ceiling, by the sum of their own pairs.
**The aim of 40 µs is missed.** The guess that the rest was lines crossing between cores was mostly wrong. The reads of twelve busy nodes were late because links skipped rounds, which has been [mended](#the-reads-of-twelve-nodes).

## The problem

The last 14% of instructions had [bought no time](turn-cost.md#what-stands-in-the-way). A node with one worker took 57 µs for a trade where one with three took 76, and 480 shards took 145.

## How it was measured

The machine was a virtual Intel Xeon with no hardware counters, and 24 of its 32 cores were busy with other work. The builds had the `timing` profile, and the data was on tmpfs.
The load was `peak --async` with 3,072 callers and 50,000 players, on three nodes that each had two cores and two workers.

- **One build took 73 µs in one run and 101 in another,** so runs in turn could show nothing. Two clusters were therefore started together, and `SIGSTOP` gave them the same cores for 70 ms each in turn. At a fixed rate they simply ran side by side. Such pairs repeat to about 2%.
- Profiles sampled the clock 4,000 times a second, with the kernel. Each sample went to the source file that it was inlined from, and a copy or an allocation was traced to its caller through the stack.

## Where the time goes

Each column is one profile, in µs for a trade on all nodes. The first two were taken one after the other. The third was taken when the host was slower, and the second's cluster then took 103. The last is of twelve nodes on seven cores, at 1,250 trades a second each, before the changes below.

| | prototype | Tallyport | the gap | 480 shards | twelve nodes |
|---|--:|--:|--:|--:|--:|
| sessions | 0.5 | 5.7 | 5.2 | 10.6 | 12.8 |
| coordinator | 2.2 | 6.4 | 4.2 | 15.4 | 13.8 |
| shard | 5.7 | 13.9 | 8.2 | 38.4 | 31.8 |
| the workers' own lookups in the engine | | 1.3 | 1.3 | 3.2 | 4.6 |
| Raft and the replica | 0.8 | 1.6 | 0.8 | 15.6 | 12.7 |
| the turn, frames and mail | 1.9 | 4.2 | 2.3 | 10.7 | 24.5 |
| links, with their copies and checksums | 0.2 | 2.6 | 2.4 | 4.5 | 21.2 |
| the allocator and counts of references | | 3.4 | 3.4 | 8.5 | in the next row |
| other libraries and shared types | 0.5 | 4.8 | 4.3 | 10.5 | 19.8 |
| the kernel: sockets | 5.1 | 7.5 | 2.4 | 10.5 | 66.4 |
| the kernel: sleeping, waking and faults | 3.3 | 3.3 | 0 | 4.5 | 11.2 |
| the log's thread | 2.7 | 5.8 | 3.1 | 22.8 | 21.7 |
| the engine's thread | 0.1 | 6.4 | 6.3 | 12.2 | 10.8 |
| reserving the log's files, which is slow on tmpfs | | 6.2 | 6.2 | 9.7 | 1.1 |
| other threads | | 0.5 | 0.5 | 0.7 | 3.8 |
| **all** | **23.0** | **73.6** | **50.6** | **177.8** | **256.2** |

The runs were six seconds long, so they leave out compaction. The workers' copies and other calls of the C library are 4.0 µs of those rows, and 2.9 of the prototype's.

## What each change gained

| change | trades a second at the ceiling | kept |
|---|---|---|
| no thread in the allocator while [free pages are kept](free-pages.md), and a block that doubles is moved at once | 5.1% more, twice | yes |
| prefetching a key's bucket of locks, an attempt's bucket of records, a follower's room for an entry and a frame's buffer | 3.1% more; none with 480 shards | yes |
| prefetching the slow log's notes, and sizing a new frame by the last | 0.8% more; 1.6% fewer | no |
| the program's code in huge pages | 1.6% fewer; on seven lightly loaded nodes, 2.9% and 2.6% less CPU | no |
| jemalloc's own tables in huge pages | on those seven, 0.9% less CPU for 9 MB | no |

The parts of a row were not measured apart. The prefetches add 1 to 2% to the instructions of `scripts/trade-cost`, so its budgets stay as they were.
**The whole builds showed less.** In two pairs the later one used 3% and 2% less CPU, and with 480 shards 7% and 4% less. Both clusters then made only half of their usual rate, with cores to spare, so those pairs were not at the ceiling. The cause was not found.

- **Keeping free pages had a hidden price.** With nothing to give back, jemalloc's thread sleeps without a deadline. Whoever frees a run of pages then wakes it, and it finds nothing to do. That thread took 1 to 4 µs of each trade, and the workers paid to wake it. Callgrind never saw this.
- **A prefetch often only moves a wait.** The lines of the slow log fell from 0.9 µs to 0.4 in the profile, and the total did not move. "Fetch a request's note for the slow log before it is needed" and "Give a new frame's buffer the room that the last frame needed" hold that code.
- Huge pages for code were set up by a preloaded library, and this time the kernel confirmed 36 MB of them. They cost up to that much memory, and would hide the names of functions from `perf`.
- A CRC in place of the links' xxh3 could save at most 0.5 µs, and would change a format that the defect scripts write. It was not timed.

## The reads of twelve nodes

At 500 trades a second each, their p99 was 7 ms against a budget of 5. [Rounds](light-load.md) were 1.4 ms apart, and a read should take at most three.

**A wrong guess: that the slow reads were those that meet an intent.** Only about 0.4% of reads made a lookup, and 0.1% a second pass.
The cause was that a link allowed for one pause in its round trip, which can hold two. Where two nodes had their rounds at about the same time, the link looked congested, and waited a further round for its answer.

Twelve nodes shared seven cores, with the trial of callers switched off. Each row is six runs of one second. The host stalled in many of them, so the quietest runs say most.

| ms between rounds | rounds to a sync | pauses allowed for | µs a trade, median | reads' p99 in each run, ms |
|--:|--:|--:|--:|---|
| 1.4 | 4 | one | 381 | 6.5, 6.9, 7.3, 7.8, 8.4, 14.7 |
| 1.4 | 4 | two | 413 | 5.3, 5.9, 9.4, 13.0, 15.4, 25.9 |
| 1.2 | 4 or 5 | two | 420 | 4.7, 5.0, 5.9, 6.7, 7.1, 8.2 |
| 1.05 | 5 | two | 466 | 4.1, 4.2, 10.1, 11.5, 12.0, 25.1 |
| 1.05 | 5 | one | 443 | 5.0, 5.0, 5.0, 5.1, 5.1, 13.0 |

So links now allow for two pauses, and the interval is 105 µs for each peer, which is 1.16 ms among twelve. The builds from before and after then ran in turn, twice, with their defaults. The later one also had other work of the same day.
**The median run's p99 fell from 8.1 and 6.7 ms to 4.5 both times,** and eleven runs of twelve were within the budget. Trades' p99 fell from 22 ms to 17.5. A trade's CPU rose from 429 and 430 µs to 469 and 453.
That makes 0.35 to 0.36 of the cost at `b6749427`, where it was 0.33 [E]. The old build would not fit on these cores.
From fifteen nodes up the interval is still 1.4 ms, so their reads will take a little over 5 ms even on a perfect network. What the shorter wait of links does to the packets of a real fleet was not measured here. On three nodes at their ceiling it changed nothing.

## What stands in the way

1. **The path is still long.** The core's parts take 40 µs for 105,000 instructions, and the prototype's workers take 12 for at most 45,000. So it is 2.3 times the instructions, each about 1.45 times as slow. Even at the prototype's speed for each, a trade would cost over 50 µs.
2. **Nothing is large.** No line of the workers' own code takes over 0.7 µs, which is 1%. The turn, frames, mail and links are all that passes between a node's cores, and they are 4.7 µs of the gap of 50.
3. **Storage is 11 µs of the gap** without compaction, and the prototype has no engine.
4. **With many shards, each entry holds little.** Raft and the log's thread then take 38 µs, where they took 10 on the same host. The shard's time doubles too, since each request meets a cold leader. Only a log for each worker, in place of one for each shard, would remove the first.
5. **A lightly loaded node pays for packets.** Sockets and links are a third of its time, and only longer pauses make them fewer. Three workers on one thread cost 15% more than one worker, in two pairs, so that is the most that merging them could save.
6. Six nodes of two cores were not measured again, for want of quiet cores. [Their cause](turn-cost.md#six-nodes-of-two-cores) is packets and messages, and none of this touches it.
