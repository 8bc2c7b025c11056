# A lightly loaded node

**In a cluster of more than three, a worker with steady traffic starts its turns 50 µs apart for each peer,** up to 1 ms, and up to twice that as its load grows.
Its log syncs once in two such intervals. On 12 nodes the longest interval takes a quarter off the cost of a trade and halves its p99. **The aim was a cost of 0.4, and this misses it.**
What is left is packets and the hops between a node's threads.

## The problem

Each of Brindlewick's machines sees only 1,500 trades a second. At that load a node took 16,000 turns and 1,100 syncs a second, and spent 1,500 µs on a trade.
The only pause between turns was 100 µs, and it began at 40,000 inputs a second for each worker.

## The runs

Twelve nodes of three workers shared 12 cores of a quiet AMD EPYC, with `peak --async` and 30,000 players. The build had [frames](frames.md), but not yet the new shard, coordinator or storage.
**Each row is one run of four seconds,** with a fixed interval. Latencies are the median / p99 in ms. Packets are a node's in a second, with its clients' and TCP's own.

| load | µs between turns | turns to a sync | committed | µs a trade | trade | read | packets |
|---|--:|--:|--:|--:|--:|--:|--:|
| 6,000 a second | none | | 6,002 | 1,653 | 23.6 / 49.7 | 7.8 / 24.4 | 12,700 |
| | 300 | 3 | 6,033 | 1,866 | 10.7 / 18.9 | 3.1 / 8.4 | 16,500 |
| | 400 | 5 | 6,022 | 1,721 | 10.8 / 15.1 | 2.8 / 5.4 | 17,400 |
| | 550 | unspaced | 6,023 | 1,801 | 12.7 / 17.9 | 3.7 / 7.5 | 14,900 |
| | 550 | 3 | 5,985 | 1,723 | 12.4 / 17.2 | 3.4 / 6.7 | 15,300 |
| | 800 | 2 | 6,016 | 1,522 | 13.7 / 18.7 | 4.0 / 8.0 | 13,800 |
| | **1,100** | **2** | 5,970 | **1,194** | 17.0 / 22.7 | 4.9 / 9.3 | 11,900 |
| the same, `--packet-rate 7000` | none | | 6,027 | 1,651 | 19.6 / 51.2 | 6.2 / 24.6 | 11,100 |
| | 550 | 3 | 5,910 | 1,569 | 14.7 / 19.8 | 4.0 / 7.6 | 11,500 |
| 1,500 a second | none | | 1,506 | 5,890 | 4.1 / 7.5 | 1.2 / 3.1 | 7,700 |
| | 550 | 3 | 1,514 | 3,856 | 9.6 / 12.9 | 2.8 / 4.5 | 6,900 |
| 24,000 a second | none | | 21,340 | 487 | 459 / 1,851 | 256 / 1,606 | 5,700 |
| | 550 | 3 | 24,069 | 484 | 21.9 / 44.0 | 6.6 / 26.5 | 14,700 |
| 2 callers | none | | 255 | 13,389 | 3.2 / 5.0 | 0.7 / 2.1 | 2,200 |
| | 550 | 3 | 254 | 12,694 | 3.1 / 4.9 | 0.7 / 2.1 | 2,200 |
| 64 callers | none | | 2,586 | 3,753 | 9.0 / 18.0 | 2.8 / 8.7 | 10,500 |
| | 550 | 3 | 2,562 | 2,887 | 10.6 / 14.0 | 2.9 / 4.6 | 10,100 |

- **A wrong guess: that any pause would save processor time.** Without one the cores were full, and waiting for a core batched the work just as well. A short pause freed the cores, the packet rate rose, and the cost went up.
- Spacing the syncs took the log's thread from 16% of a core to 10%, and cost no latency that showed.
- At 1,500 a second, the reads' p99 is just within 5 ms at 550 µs. At 6,000, the trades' p99 is just within 25 ms at 1,100. So the interval is stretched from one to the other as it gathers more than six messages. That threshold is an estimate.
- Callers that await their answers send less when they are made to wait. So a pause that gathers fewer than two messages is given up, and is tried ever less often. Two callers lost nothing.
- Three nodes keep the old pause, since they were not measured.

## The rule that was kept

The builds without it and with it ran in turn on the same kind of machine, three times each. Each cell has the range.

| cluster and load | committed | µs a trade | trades' median, ms | trades' p99 |
|---|--:|--:|--:|--:|
| 12 nodes, 6,000 a second, without | 6,000 | 1,697 to 1,719 | 13.8 to 15.6 | 29 to 35 |
| with | 6,000 | **1,241 to 1,329** | 15.8 to 16.3 | 21 to 22 |
| 12 nodes, 1,500 a second, without | 1,500 | 5,906 to 5,969 | 4.1 to 4.6 | 7.8 to 8.4 |
| with | 1,500 | 4,464 to 4,686 | 9.2 to 9.3 | 12 to 13 |
| 5 nodes, 8 callers, without | 1,005 to 1,019 | 3,977 to 4,269 | 2.9 to 3.1 | 4.8 to 4.9 |
| with | 1,002 to 1,014 | 4,128 to 4,273 | 3.0 to 3.1 | 4.8 to 5.0 |
| 5 nodes, 128 callers, without | 9,736 to 9,896 | 809 to 820 | 5.2 to 5.5 | 8.4 to 8.6 |
| with | **6,757 to 6,962** | 666 to 731 | 7.3 to 7.6 | 10.2 to 10.6 |

So it saves a quarter of the processor time, and it has a price. A moderate number of callers that await their answers wait 2 ms longer, and commit 30% less.
It was kept because players arrive by themselves, and the wait stays within the budget. At 6,000 a second the reads' p99 fell from 14 ms to 9, which is still over it.

## What stands in the way

A node still sends 12,000 packets a second, and the cost follows them, at about 40 µs each. Fewer packets need longer waits, and the latency budget is spent already.
With one link to each peer and three workers, a message passes through 2.3 threads on average, and waits half an interval for each.

The next thing to try is **one thread that takes the turns of all of a lightly loaded node's workers.** Mail between them would then wait for nothing and wake nobody, so the same latency would allow an interval 2.3 times as long.
A worker can already move between threads, and its turn is one call. The watchdog, the measure of processor time and the scripts' thread-local state all suppose a thread for each worker, and a long turn must not hold up the others.
