# One measure of lateness, which stretches timeouts

**Conclusion.** The measure stands. A [congestion window](congestion-window.md) has since taken the pacer's place and ended the grace that remained, and [resends](resends.md) are held. The rest of this entry is from before those.

Each worker times the round trips of its ordinary messages, and takes a median over its peers. That stretches the timeouts which used to feed an overload. In single, noisy runs, large clusters kept far more of their commits in a surge, but **no case of `scripts/surges` is shown to hold**.
A pacer that is driven by the same measure was built (`02088674`) and [left out](#why-the-pacer-was-left-out). With it, 96 nodes on a full network recovered in time in three runs of three.

**The problem.** `scripts/surges` shows two ways in which a large cluster stayed down. With a cap on packets, workers were idle and every window was empty, so nothing was limited. With too few cores, late replies were taken for broken links and slow nodes, and the remedies made more replies late.

## Measurements

These are single runs on seven cores of a machine whose other cores were all busy, with the generator of `fd0a86f8`. The capacity that the script measured for 240 nodes varied from 230 to 760 a second between runs, so the shares are rough. Most runs were void as benchmarks, since the generator fell behind. All coins and a tenth of the IDs were checked and found, except in the `cpu` run of `02088674`, which was ended before its check. The first measure read too low (see below). The script's capacity for 240 nodes was 590 and 232 before this change, and 262 to 426 with it, while the same clusters served over 1,200 in a surge. The noise hides whether the change lowers that figure.

On 24 simulated nodes whose network is offered twice its capacity for 4 s, searches for relays sent 35,028 pings without the grace, and none with it.

| case | build | capacity | worst second of the surge | recovery |
|---|---|--:|--:|---|
| packets | `fd0a86f8` | 468 | 2 | none in 21 s |
| packets | before this change | 464 | 1 | none in 21 s |
| packets | first measure, timeouts alone | 474 | 143 | 16 s |
| packets | first measure, with the pacer | 590 | 513 | 12 s |
| packets | `02088674`: final measure, with the pacer | 538; 464 | 151; 592 | 9 s; 10 s |
| cpu | `fd0a86f8` | 763 | 139 | none in 21 s |
| cpu | before this change | 590 | 22 | none in 21 s |
| cpu | first measure, timeouts alone | 421 | 635 | 15 s |
| cpu | first measure, with the pacer | 426 | 606 | 14 s |
| cpu | the same, with a stricter test of agreement | 414; 318 | 246; 770 | none; 16 s |
| cpu | `02088674`: final measure, with the pacer | 364 | 249 | normal after 10 s, but slow again later |
| cpu | **final measure, timeouts alone** | 307 | 914 | 1 s, but the surge of 1,228 was all served, so it was no overload |
| resends | `fd0a86f8` | 7,985 | 58% on average | none in 23 s |

## Where the measure comes from

| option | why not |
|---|---|
| The slow-node detector's pings | They go to the nodes that share shards, which may be only two, and may share a host or a hot key. More pings would cost the packets that are short. |
| The time that a shard takes to reply | It includes locks and disks, so slow disks would throttle a cluster that needs larger batches. |
| The wall time that envelopes already carry | It shows the delay one way, so a node cannot see its own full link. |
| **Timestamps on ordinary messages** | Chosen. They cost one byte on most envelopes, about ten on one in 10 ms for each peer, and a lookup in a hash table. |

Distance is kept for each peer and not for each zone, because a cluster that spans regions without `--zone` would otherwise be paced for ever. The measure is each worker's own, which needs no mail between threads. Only the simulator's runs of the chosen option were tuned; the other three were rejected on paper.

The pacer limits a rate. A window for the node would have reused the existing limiter, but requests for a lost shard or a hot key would have held its permits. No other limiter became needless: the windows still protect single shards and keys, which the pacer must not see.

## Wrong guesses

- **That the usual round trip could follow an average.** It crept up with a time constant of 10 s, and in three seconds of a surge it had absorbed a third of the delay. It is a windowed minimum. Without the pacer, an overload of over half a minute is taken for distance, and the grace ends.
- **That a worker's whole turns could be subtracted.** On shared cores a turn is long because the thread was preempted, which is the very delay to be measured. With this and the last mistake, round trips of 120 ms gave a lateness of zero. Only the part that is reported as pressure is subtracted.
- **That a median ignores a slow zone.** With a third of the peers late, 8 of the last 15 are late 9% of the time, and all 24 simulated nodes began to pace. Asking three quarters of the peers to agree still failed when pacing began after 20 ms. Six in seven passed.
- **That a gentle response would do.** A late request costs about four times the messages of a prompt one: reads of the Raft index are repeated, intents are pushed, and a write was abandoned when its anchor had not been heard for 500 ms. So the simulated network stayed full at a fifth of its capacity, and the first pacer was worse than none. The abandonment has the grace too.
- **That a node at its least pace may forget its distances.** The nodes behind the fullest link then took their queue for distance, and a minute's overload kept 420 of 864 a second. It keeps 714 if they do not.

Goodput in the four seconds of a fourfold surge on 24 simulated nodes, whose capacity was 864 a second (`7d943074` has the switches):

| pace | goodput |
|---|---|
| no measure at all | 698, 319, 359, 560 |
| inverse to lateness, with a floor of half the calm rate | 673, 308, 135, 147 |
| the floor applied before the lateness, and no abandonment | 721, 436, 154, 137 |
| inverse to its square | 682, 382, 472, 696 |
| beginning at 0.6 of the recent rate | 688, 406, 644, 717 |
| and after 20 ms in place of 50 | 686, 454, 696, 715 |

The first form of the pacer's simulated test allowed 25 s for the backlog, on the assumption that a paced network is fully used. It carries about four fifths of its capacity, some of which goes on clients' duplicates, and one of two seeds was late. The test asks for half of capacity in every second of the backlog instead.

## A grace that remains

Forty seconds after three simulated zones became 80 ms apart, some worker still had a grace of about 24 ms, where none was expected. No request was lost. The test is kept as an expected failure in [`congestion.rs`](../../tools/simulator/src/overload/congestion.rs).
Halving the round trips that a period needs changed nothing. The likely cause, which was not confirmed, is that simulated clocks may run 8% fast or slow: a probe that a peer has held for a second then shortens the least round trip. A probe could say how long it was held, so that only prompt ones set the distance.

## Why the pacer was left out

While lateness is over 30 ms, the pacer limits the rate at which a coordinator starts reads and writes. They wait for up to 1.5 s, the newest first, and hot keys take turns with the rest. Simulated tests showed that a lost shard, a hot key, a distant zone and a suddenly delayed node or zone pace nothing. Three things were wrong.

- **It throttles a cluster that load has not made late.** When every link of 24 nodes became 50 ms slower each way, it served 135 of 500 requests a second for 25 s, and 300 after 50 s. Without it, a similar delay between zones loses nothing. A floor under the pace softens that, but the same floor kept a full network full.
- **It does not see a few full links.** With a cap for each node, six to nine of 24 had queues of 200 to 450 ms and the others had none, and goodput was 444 of 688 a second. Pacing by the median or the upper quartile of what peers report was worse than by a node's own round trips: 299 and 237 against 370, in an earlier form.
- **It begins late.** Agreement among peers takes several late round trips, in which a fourfold surge admits over a second's work. So the second after that is the worst, and one real run in three fell under half of capacity. One of two simulated seeds also failed the test of its backlog, for a reason that was not found.

**The next step** is a test of whether pacing helps: if the pace has been cut for a second or two and lateness has neither risen nor fallen, take the delay for distance at once. For a few full links, a shard's window could take as pressure the lateness that its leader's probes report, under the same test.

## Resends

Nothing was built for the third case. Its backlog is about 350,000 requests, which each return four times a second, and refusing them takes the third of a worker that intake allows. Serving first sends first cannot be enough, since two thirds of capacity is less than the load of 85%.
The refusal of a repeat must also be held, for about 2 s, and it cannot be held in the coordinator: the request would fill one of its connection's `ASYNC` places and block the first sends behind it. So the session should keep only the number and the time due, and the worker a table of the hashes that it has refused. By estimate that still costs a tenth of the core, so the margin will be thin.
