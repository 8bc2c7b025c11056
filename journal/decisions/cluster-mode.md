# The cluster-mode port

**Conclusion.** A second port looks like a Redis Cluster, but any node still serves any key, so routing is only a hint. A node names the shard map's preferred leaders, corrected by what it has seen itself, and sends no message to do so.
No node answers `MOVED`. One that is cut off [closes the port](closing-when-cut-off.md). A dead node is left out of `CLUSTER NODES`.

**The problem.** On 40 machines the median trade took 13 network round trips, and a request reached the leader that it needed only by a further hop. A stock client also knew one address, and got "connection refused" when that node stopped.
Cluster clients solve both, but they expect Redis's rules: one slot for each command, and `MOVED` for every misrouted one.

## Whom to name as a leader

| option | what became of it |
|---|---|
| Ask every shard when a client asks, as `LOCATE` does for one | Argued, not built. With 4,000 shards, each `CLUSTER SLOTS` would be 4,000 pings and a connection to every node. Clients all ask at once after a failure, which is the worst time. |
| Gossip each election, or put actual leaders in the shard map | Argued, not built. Every election would be written to every node's disk, and would end the quiet periods that keep a large idle cluster cheap. |
| Name the map's *preferred* leader | **Chosen.** Every node has it already, and the planner changes it within 2 seconds of a node's death and at once for one that is stopping or slow. It costs nothing at any size. |

Three things that a worker knows correct the preference: who answered for the shard in the last second, whose process has ended, and whether the shard has stopped answering.
With them, redis-py and ioredis were trading again 0.3 to 0.7 s after a kill, which is before the planner has noticed it.

The first version had a hole, found by asking what a client sees in each fault. A node that is cut off from its peers but not from its clients answers `UNAVAILABLE`, which no stock client takes as a reason to fetch a map.
Redis says `CLUSTERDOWN`, which makes go-redis resend whole pipelines. So a preferred leader whose shard has been silent for 2 seconds now names the next replica, and redirects to it.
With a firewall between one node and its two peers, every stock client was trading again after 3.0 to 4.0 s in two runs, but for ioredis once after 8.2 s. That now [holds only for clients that may be redirected](../bugs/connections/stuck-on-cut-off-node.md).
The node cannot tell being cut off from the others having lost power. In that case the shard is unavailable anyway, and its clients wait for a dead node where they would have been refused at once.

Writing the reply is the only cost. The first version formatted a node's entry for each of its replicas. Copying entries that are formatted once was four times as fast, in the `quick` profile:

| nodes, shards | reply | formatted each time | copied |
|---|---|---|---|
| 40, 400 | 99 kB | 0.36 ms | 0.09 ms |
| 1,000, 4,000 | 1.0 MB | 4.5 ms | 1.2 ms |
| 1,000, 16,384 | 4.1 MB | 17.6 ms | 3.7 ms |

## When to say MOVED

This is the first design. [One bug](../bugs/connections/moved-pipeline.md) and then [another](../bugs/connections/write-after-moved.md) have since replaced it.

Without any `MOVED`, ioredis and Lettuce would never again use a node that has restarted, since by default only an error makes them fetch a map. But each client does something hazardous with one, as their sources show.

- go-redis resends only the commands of a `MULTI` block that were answered `MOVED`. Redirecting some of a block would run **half a trade**.
- ioredis resends a whole pipeline if its other commands were reads, and otherwise hands the error to the caller. It resends a block on another connection, without its `WATCH`.
- Every client sends the redirected command after those that it had sent behind it.

| option | what became of it |
|---|---|
| Redirect every misrouted command, as Redis does | Argued, not built. It has all of those hazards, and turns each election into errors for requests that any node could have served. |
| Redirect one command, and then all that follow for its slot, so that they stay in order | Argued, not built. The node cannot tell when the client has seen the first, so a client that ignores maps would be refused for seconds. The period could also end in the middle of a block. |
| Send `MOVED` and close the connection | Argued, not built. Nothing can overtake, but Lettuce and ioredis then resend every unanswered command. |
| Redirect only a lone read or command with an ID | **Chosen.** Resending one is harmless, and its caller must already cope with `OVERLOADED`, which is resent in the same way. |

A read is not redirected once its connection has pipelined a write, which might overtake it. The first such write can still do so, if it is on the wire just then.
The node looks at one command in 10 ms on each connection, and redirects the 8th that is misrouted, then the 16th after that, and so on until the map changes.
The doubling is for ioredis, which never asks the server where a command's keys are, and so sends `TXN` to any node whatever it is told.

## What the stock clients taught

- **Lettuce stalled for a minute after a kill.** It holds a dead node's commands until the node leaves `CLUSTER NODES`, which in Redis it never does. Leaving out the nodes that lead nothing cut that to 1.1 s.
- go-redis does not fetch a map after a connection error, only when its map is 10 s old. It took 4.5 s, and 0.6 s with a call of `ReloadState`. The server has no honest way to prompt it.
- ioredis and Lettuce wait for a frozen node unless they are given timeouts. [The guide](../../docs/clients.md#cluster-mode-clients) has the settings and the times.
- Jedis, node-redis, redis-py's asyncio client, `redis-cli --cluster check` and `redis-benchmark --cluster` each worked when tried once by hand. They are not in the tests.
- The first test of routing waited for ever for one node's trades. CRC-16 puts the tags `p0` to `p23` on no shard of that node's, with the default number of shards.

**StackExchange.Redis has not been run.** The .NET SDK could be installed, but NuGet could not be reached, so `dotnet restore` failed. The rule that shows it only leaders is tested on the bytes of the replies alone.

## The generator

Forty one-thread nodes shared eight cores, and a four-thread generator offered `peak` at 8,000 trades a second. The servers were short of CPU, so the latencies show the order and no more. Each row is one run, in ms, median / p99.

| clients | trade | read | generator's cores |
|---|---|---|---|
| to any node, `--multiplex --unordered` | 155 / 1,688 | 141 / 1,655 | 0.67 |
| `--routed` | 37 / 148 | 25 / 137 | 0.83 |
| and `--shared-connections` | 29 / 70 | 26 / 67 | 0.60 |
| and `--separate-reads` | 37 / 90 | 15 / 51 | 0.71 |
| `--routed --async --shared-connections` | 35 / 81 | 12 / 40 | 0.75 |
| `--routed`, 2,560 plain connections | 51 / 129 | 31 / 245 | 0.85 |

If each of eight threads wrote to each of 40 nodes every millisecond, a generator of 450,000 requests a second would put fewer than two in a packet. With `--shared-connections` each node belongs to one thread, and the others pass it their requests, which makes that 11.
Having each thread invent only the requests for its own nodes would need no passing, but would even out the skew that the workload is meant to have.

On four nodes the generator used 0.43 cores at 30,000 requests a second and 0.81 at 150,000, in the `quick` profile. That is 3 µs for each further request, so 450,000 should take under two cores besides their packets.

Killing one of five nodes showed a bug in the passing. With five threads, the dead node's thread had no other connection, and 49 requests waited there until they were given up. Such a thread now routes its requests again.
A frozen node still holds the requests that were sent to it in the second or so before the map changes, until their connection has been silent for 4 seconds. A stock client would wait as long.
