# A lightly loaded node

**A node that needs less than a core takes all its workers' turns, and runs its links, on one thread.** In a cluster of more than three, rounds of turns are [105 µs apart](time-of-a-trade.md#the-reads-of-twelve-nodes) for each peer, up to 1.4 ms, and syncs are three such intervals apart, or [four on one thread](direct-log.md).
The pause is left out where it would slow down callers that await their answers. On 12 nodes a trade fell from 1,700 µs to about 770, which is 0.45 of its cost. **The least aim was 0.4, and these changes alone miss it.**
What is left is mostly each turn's own work on cold caches, and the log's thread.

## The problem

Each of Brindlewick's machines sees only 1,500 trades a second. At that load a node took 16,000 turns and 1,100 syncs a second, and spent 1,500 µs on a trade.
The only pause between turns was 100 µs, and it began at 40,000 inputs a second for each worker.

## Pauses alone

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

## The first rule

It was 50 µs for each peer, up to 1 ms, and up to twice that under load, with a sync in two intervals.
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

With one link to each peer and three workers, a message still passed through 2.3 threads on average, and waited half an interval for each.

## One thread

A worker is behind a lock, and any of the node's threads can take its turn. So can the links: [no thread owns them](../../shell/server/src/peers/network.rs), and a worker reads them before its turn and writes them after.
A message therefore waits for one pause at each node, however many workers that has.

- **When.** One thread is tried once all of them use less than 1.1 cores, and is given up above 0.8. A failure doubles the time until the next try, up to 10 s.
- **Long turns.** A standby thread looks a hundred times a second. It runs the links if no worker has for 5 ms, and gives the workers their threads back if one turn has taken 10 ms.
- **A thread for the links alone** was the plan, and was not built. It adds two wake-ups to each message, and on four cores it would share one with the log and the engine. A node has one transport for every six workers instead. Nobody has measured that figure on a large machine.

These are single runs on a quiet AMD EPYC, with 12 nodes of three workers on 12 cores, at 6,000 trades a second. The build had the grid, and none of the later work on turns and shards.

| interval, ms | turns to a sync | without | µs a trade | trade | read | packets a trade |
|--:|--:|---|--:|--:|--:|--:|
| 1.3 | 2 | one thread | 1,204 | 13.9 / 20.2 | 3.9 / 10.6 | 38.5 |
| 1.3 | 2 | the shorter wait for an answer | 840 | 14.8 / 21.8 | 4.1 / 11.5 | 24.3 |
| 1.3 | 2 | | 800 | 13.8 / 18.8 | 3.8 / 9.0 | 26.5 |
| 1.3 | 2 | the trial of callers, then made every second | 768 | 14.0 / 18.9 | 3.9 / 9.3 | 25.6 |
| 1.3 | 4 | | 740 | 15.9 / 23.2 | 3.8 / 11.1 | 25.9 |
| 1.95 | 3 | | 680 | 21.6 / 29.3 | 5.3 / 15.7 | 22.8 |
| 2.6 | 2 | | 663 | 24.6 / 35.6 | 6.9 / 20.1 | 20.5 |

One thread takes a third off. Doubling the interval takes off only a sixth, and breaks the budget, so 1.4 ms and three turns were chosen from between these rows. The reads' p99 is over its 5 ms in every row.
The interval does not follow the round trip. A longer round trip brings a larger budget, but the grid's further hops spend it.

**Echo waited for the pause twice.** A link waits up to two round trips for its peer's answer, and a pause or a turn lengthens the round trip. With that wait, 32 callers on three nodes committed 4,458 a second, and with one of twice the link's distance 8,328.
The rule that was kept lies between the two, and was not timed: it takes one interval off the round trip, so a full network still lengthens the wait.

## Callers that await their answers

| five nodes | trades a second, with 8 callers | with 128 | µs a trade, with 128 |
|---|--:|--:|--:|
| always pausing | 683 | 7,652 | 603 |
| with the [trial](../../shell/server/src/worker/callers.rs) | 1,552 | 10,440 | 958 |
| with the trial, and a thread for each worker | 1,175 | 10,638 | 935 |

All nodes pause for 40 ms and then do not, at the same moments of their wall clocks, and each compares how fast its commands came. The trial is now made every two seconds, and a new load has no pauses until one has shown them harmless.
A node with no clients of its own never pauses. Clocks that are over 30 ms apart spoil the trial, which costs only speed.

Two signs that one node could read by itself were rejected by argument. The number of requests in flight varies less with such callers, and their requests follow its replies. A client that spreads its requests over the nodes hides both.

On three nodes of four cores the ceiling was 92,000 to 108,000 a second in three runs, where it had been 93,000 to 114,000 on such machines.

## What went wrong

- **Judging by the length of turns.** On a busy machine that includes the wait for a core, so nodes gave each worker a thread just when threads were scarcest. The rule now goes mainly by processor time.
- **A node and its running copy** each took the one link from the other as soon as it was closed, so one was never heard and never stopped. A connection that has been displaced is now left to time out.
- **One connection hid a firewall** that refuses only one node's dials. The node that accepts a link now dials back once.

## What stands in the way

On a busy machine, the one thread spent two thirds of its time in Tallyport's own code, with a flat profile, and a quarter in the kernel. Each round has about one trade's work for three workers, on cold caches.
The log's thread takes about 200 µs and three or four wake-ups for each sync, which is a fifth of the cost.
Beginning each sync at the end of a round would save about 0.7 ms of waiting for each, which could be spent on fewer syncs.

On 40 machines at 600,000 trades a second, two slow nodes without leaders ran on one thread, and their median read took 0.7 and 1.5 s. That thread used at most half a core, so it was not the limit. The cause has not been found.
