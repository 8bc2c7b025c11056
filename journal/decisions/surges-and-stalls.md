# Making the three surges hold, and telling a stall from a surge

**Conclusion.** All three cases of `scripts/surges` hold, in three runs of three. Resolves had to wait for the [grace](lateness.md), and resent trades had to get the same chance as resent reads. A backlog that no surge has brought is waited out.
A fleet of 720 nodes on one machine recovers from a tenfold surge. **One of 971 did not,** and the [mend for that](#the-planner-is-a-fourth-loop) was not enough for [880 on a busy machine](background-traffic.md#what-was-measured). The three probers were later [merged, measured and parted again](one-prober.md).

All runs used the `quick` profile on seven cores of a machine whose other cores were busy. A fixed computation on one of them took between 32 and 58 units of time from one second to the next, so small differences mean nothing.

## The three surges

These are at `4e2fed66`, with the generator of `fd0a86f8`. All coins and a tenth of the IDs were checked in each.

| case | capacity | commits, as a share of that | recovery, s |
|---|---|---|---|
| packets | 396; 400; 428 | 98; 88; 61% in the worst second | 10; 11; 10 |
| cpu | 499; 658; 616 | 364; 310; 310% in the worst second | 11; 11; 11 |
| resends | 6,174; 5,999; 5,065 | 117; 115; 124% during the backlog | 11; 12; 12 |

**packets** had stopped holding when the [window's](congestion-window.md) target was lowered in simulation. A capture showed that heartbeats, pings and bare acknowledgements to clients took about half of each host's 9,000 packets. A Resolve's acknowledgement then took longer than the 200 ms after which it is sent again, by our estimate of its round trips.

| change, each by itself | commits in the worst second | in the last four seconds of the surge |
|---|---|---|
| none | 148; 172 | 232 to 319 |
| a least window of four, and not two | 279 | 279 to 339 |
| twice the target, and twice the first window | 178 | 258 to 346 |
| the slow-node detector skips rounds while there is a grace | 142 | 330 to 429 |
| a Resolve waits for the grace | 372 | 424 to 437 |
| **the last two together** | 386 | 499 to 606 |
| those, and a least window of three | 422 | 586 to 639 |

Each figure is one run. One more with the Resolve's grace alone is left out, since its generator was late for three quarters of its requests. The least window stays at two, because 1,000 nodes multiply it.
A wrong guess was that the links' empty frames mattered. They were 3% of the packets.

**cpu** was reported as no overload. The script measured capacity while the 240 nodes were still dialling each other, and found 256 where a longer warm-up finds 600. Even that is a third of what they serve when they batch. So the warm-up is longer and the surge is tenfold. Both offer more, and no limit changed.

**resends** kept 79% while resent reads took all the spare room: a trade needed some on each of its shards at once. With one shard deciding, the next run kept 99%. Shares of over 100% say that the script's capacity is too low, or that trades now get more than their part. The reads were not counted.

## Stolen cores

Real servers refused requests while they were 40 to 70% busy, whenever their hosts took cores away. The queue that forms then looks just like a surge's, for a few hundred milliseconds. But the demand is no higher than what was being served, so the coordinator [compares the two](../../core/coordinator/src/admission/demand.rs).
Nine nodes took 8,000 trades a second, and five of them in turn ran for only a fifth of 0.4 s. Clients resent 712 requests before the change and none after it, in one run each. The worst second's p99 was about 250 ms in both.

The price is that a load which creeps past capacity waits up to 0.8 s for its first six seconds, before refusals become quick. Single pauses of up to 160 ms in the simulator refused nothing even without the change.
A real run that stayed at 73% of its load for 200 s was not reproduced. It looks like the resends' loop.

## Nodes that are late in turn

While 240 nodes started and loaded, 42 called themselves slow. In any one period most neighbours were prompt, so comparing them in that period was no help. Above 64 nodes, a delay must now be twice the worst that most other neighbours have had in six periods.
With that and the [patience](fleet-runs.md) of large clusters, which were not measured apart, the count was 0 of 240, 1 of 300 and 2 of 720.

## Failures at 65% of capacity

Nine nodes of one worker shared six cores, with their data in memory. A closed loop committed 25,600 trades a second, and 16,658 were offered. A second's p99 was 10 to 47 ms for trades and 5 to 25 for reads before any fault, so **these cores miss the read budget with no fault at all.** A frozen node also leaves its share of the cores to the others.

    NODES=9 CROWD=1 SERVER_CPUS=0-5 CLIENT_CPUS=6 DIR=/dev/shm OUTAGE="3 10 STOP" \
      scripts/bench peak --async --players 50000 --items 10 --rate 16658 --resend-after 1000 --duration 12

| fault | a second's p99 in ms, trades / reads | errors and refusals |
|---|---|---|
| frozen: the first two seconds | about 1,030 / 1,020 | none |
| the third second | 24 / 13; 36 / 17; 59 / 23 | none |
| the fourth | 64 / 30; 21 / 10; 18 / 9 | none |
| a planned restart (`"3 4 TERM"`): the worst second | 79 / 46; 22 / 13; 52 / 29 | none |
| the return of a killed node (`"2 8"`): the worst second | 75 / 41 | none |

- The generator went on giving a frozen node a ninth of the traffic for four seconds. It now stops once the connection has been silent for `--resend-after`, as a client with a timeout would.
- In earlier runs the second before the first leader returned was the worst, and once began eight seconds of shedding. That is when transferees load their caches, so a busy worker now loads more slowly. The noise hid what that gains by itself.
- A return moved six to eight leaders where four would do. Taking them from the busiest nodes first left one scenario of uneven load with an uneven layout, and was reverted in `1dd6422f`.

## The planner is a fourth loop

A node whose report goes unanswered sends the next to all five replicas of the map, of which only the leader answers. So one late planner made every node search for five silent peers, and those pings kept the five down, with the shards that they led.

| `scripts/surges fleet` | nodes, cores | relays adopted | recovery |
|---|---|--:|---|
| before | 300, 7 | 216 | 9 s |
| before | 360, 7 | 8,081; 4,756 | none |
| reports get 40 times the patience | 360, 7 | 383 | none: the cores were full before the surge |
| the same | 720, 23 | 1,673 | 5 s |
| the same | 971, 23 | 12,958 | none: about one request in a hundred took 10 s |

The 971 nodes served 486 trades a second with a p99 of 21 to 47 ms before their surge. Nearly all of their relays were still for the map's replicas and the nodes named in `--join`. The links themselves complained of unanswered reports, and those made for joining had been given no patience.
Both were mended in `61156c2f`. The only run since then, of 360 nodes, was void because its generator stalled. It adopted 974 relays, all but a few of them in the first seconds of the cluster, so one path to them is left.
No run had 1,000 nodes, since each has 31 threads and the machine allowed 32,768.

## Probers and limiters

The link monitor, the slow-node detector and the wall clocks still have a ping each. [One prober](one-prober.md) was built at `baecf79b`, and saved 1 to 2% of the packets under load for 252 more lines. Their needs differ: one ping must queue behind requests, one must not, and one must use a connection that its sender dialled.
They do share more. The one measure of lateness replaced the monitor's own soundings, and questions about the time go in the detector's rounds. What that saves in packets was not measured.

Since `fd0a86f8`, this work has added two limiters, the congestion window and the held refusals, and removed two, the buckets for refunded pings and for first dials. The [lines at leaders](leader-lines.md) are counted in their own entry.
The congestion window and the coordinator each have a test for a surge, which should become one.
