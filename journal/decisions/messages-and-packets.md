# Messages and packets between nodes

**Conclusion.** On 400 simulated nodes, a trade and its reads now send 11.2 messages in 9.9 packets between replica sets, where they sent 27.5 in 27.2. Most of that comes from clients that route, and those that do not gain little.
On a few dozen nodes, most of what a request takes beyond its round trips is the pacing of links. That is now a setting, `--packet-rate`, because what a packet costs depends on the network.

**The problem.** On 40 machines whose network is a tunnel, a packet cost 30 to 70 µs of CPU, and the median trade took 13 bare round trips with most cores idle. Nothing counted messages by kind.

`simulate messages` now does. It runs the real core with `peak`'s mix of shards on a network that has no jitter, and that paces its links by [the server's own rule](../../core/model/src/messages/transport.rs).
It leaves out TCP's bare acknowledgements and the clients' packets, and it charges no time for a packet. The default size takes about ten minutes and 5 GB.

## 400 nodes

Each node has four workers and takes 1,500 trades a second. The figures are messages for one trade and its five reads.

| between replica sets | before: to any node | before, had clients routed | now: to any node | now: routed |
|---|---|---|---|---|
| reads and their replies | 12.9 | 3.0 | 12.9 | 3.0 |
| leader pings and pongs | 4.3 | 3.3 | 0 | 0 |
| prepares, decisions and their replies | 6.1 | 4.1 | 7.1 | 4.1 |
| `Resolve` and `Resolved` | 4.1 | 4.1 | 4.1 | 4.1 |
| **messages** | 27.5 | 14.6 | 24.1 | 11.2 |
| **packets** | 27.2 | 14.5 | 22.1 | 9.9 |
| inside a replica set: messages; packets | 13.1; 1.3 | 13.2; 1.3 | 22.5; 1.3 | 22.4; 1.3 |
| median trade, in round trips of 3 ms | 10.2 | 9.0 | 3.9 | 3.9 |

The last two columns were run at b9109cd, when links were still paced to 10,000 packets a second.

- [Routing](../../docs/clients.md#cluster-mode-clients) removes the messages of nine reads in ten, and those to the anchor.
- [Writes no longer ping](parallel-commits.md) their shards, and reads no longer ping a shard that they have never tried.
- No request waits for a `Resolved`, so it now waits up to 30 ms for a packet that is sent anyway, and at least two in three find one. After 40 ms TCP would send an acknowledgement by itself.
  It cannot be left out, since the anchor must know when to drop its record. Holding back a `Resolve` too would keep readers waiting, and was not tried.
- [Asking followers in parallel](follower-acks.md#not-in-a-very-large-cluster) would add 3 messages when routed and 13 when not, so a cluster of this size does not.

## Where the time goes on 39 nodes

These runs are routed, with five workers and 1,500 trades a second on each node, and a round trip of 3 ms. Latencies are medians in round trips.

**Two in flight were too few.** A leader kept at most two log entries and two ReadIndex rounds out, so new work first waited for one of them to return.
Beyond two, another may now [begin 0.8 ms after the last](../../core/node/src/replica/pipelining.rs), up to six entries and eight rounds. On one machine a round is shorter than that, and `peak`'s rate did not change by more than the noise.

| before parallel commits | trade | read of one key | messages inside a replica set | packets there |
|---|---|---|---|---|
| two of each | 7.40 | 2.99 | 15.2 | 1.22 |
| eight of each, unspaced | 6.66 | 2.45 | 23.8 | 1.25 |
| spaced by 0.4 ms | 6.74 | 2.49 | 22.8 | 1.24 |
| **spaced by 0.8 ms** | 6.79 | 2.56 | 21.2 | 1.25 |

**The rest is pacing.** A request that crosses several links waits for the slowest, which is nearly a whole gap in each direction.

| `--packet-rate` | trade | read of one key | snapshot | packets a trade |
|---|---|---|---|---|
| no pacing | 3.44 | 2.10 | 2.11 | 30.6 |
| 20,000 | 3.74 | 2.34 | 2.56 | 12.9 |
| 10,000, as it was | 5.04 | 2.54 | 4.07 | 7.6 |
| **7,000** | 5.93 | 2.72 | 5.10 | 5.3 |
| 5,000 | 7.14 | 2.84 | 6.32 | 3.8 |

I therefore expected shorter gaps to win, and **on 40 real machines they lost.** These are single runs of 7 s at 60,000 trades a second, on hosts that took up to four cores from some machines:

| longest gap | trade: median / p99, ms | read | packets a second from a node |
|---|---|---|---|
| 4 ms, before parallel commits | 45 / 165 | 18.6 / 98 | 18,600 |
| 8 ms, before parallel commits | 40 / 129 | 17.4 / 94 | 11,300 |
| 4 ms | 35 / 119 | 19.8 / 105 | not noted |
| 2 ms, with one worker fewer | 43 / 141 | 25 / 119 | 24,000 |

There, more packets lengthen the bare round trip itself. So the default fell to 7,000, between the two that did best. Where packets are cheap the simulator's table should hold, and 20,000 or more should be better. No such network was measured.

A gap that follows each link's measured round trip would need no setting. It was not built: TCP's estimate includes the peer's own pacing and its delayed acknowledgements, so the gap would feed itself.
