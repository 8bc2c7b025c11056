# Broken links

**Conclusion.** When the link between two nodes fails, their workers relay messages through a third node.
Service resumes in about 0.6 s with no election, and the mechanism costs almost nothing while links work.
If only some of two nodes' connections work, the other lanes [borrow those](borrowed-links.md).

## The problem

Cut only the link between nodes A and B of three. C reaches both, so every shard has a majority. A trade through C, between a shard
that A led and one that B led, committed, and its keys then answered `UNAVAILABLE` for as long as the cut lasted. The anchor's Resolve,
and the participant's lookups and pushes, went from leader to leader, and nothing carried them round. `status` said that all shards serve.

The simulator had cut single links from the start, but only in storms, and it mended them before it asked for service.

## Options

| | for | against | |
|---|---|---|---|
| Move leaders to a well-connected node | No new kind of message. | A client of A still cannot use a shard whose replicas are B, D and E, when A reaches none of them. Every leader on A or B moves, each with a pause. It needs the planner, which may be across the broken link. | not built |
| Relay in the coordinator, as CockroachDB does for requests | Little code. | Each kind of message needs its own case: requests, Resolve, lookups, reports, `status`. Raft itself would still lose a replica. | not built |
| Relay in the server's transport | It already knows when a connection is dead. | It knows only after 1.75 s, which is after the elections, and the simulator would not run it. | not built |
| **Relay envelopes in the worker** | One mechanism carries every message, and it is simulated. | Relayed traffic takes two hops, and the relay pays for it. | chosen |

The first three were set aside by argument and not by measurement, because none of them meets the promise as it stands.

Two nodes that each reach a majority have a neighbour in common, so one relay is always enough between them. A shard's leader need
not reach a majority of the *cluster*, so a path may be extended through a node that is itself relayed to, up to three relays. The sender
writes the whole path on the envelope. There are no routing tables to converge, and no loops.

## Finding out without paying for it

Pinging every peer would make an idle node's cost grow with the cluster. So a worker only notes when a peer begins to owe it a message, and forgets
that when anything arrives. After 150 ms it tells the node's link monitor, which pings directly, and 100 ms later through four other nodes at a time, as
SWIM does. A search tries at most 32 nodes, those that share a shard with the peer first, and then slows to twice a second. It ends 2 s after the peer was last wanted.

Replies start no timer. If a link fails in one direction only, one of its ends hears nothing, and that end tells the other once it has found a relay.

Under `peak` on three nodes, at 300 and at 6,000 trades a second, the functions of `PeerRoutes` and `LinkMonitor` had 0.2% and 0.1% of `perf`'s samples.
The second rate saturated the three cores that the cluster had, and nothing was relayed by mistake.

## What went wrong on the way

- **Two nodes kept each other on the relay after the link had mended**, in 21 of the drill's first 500 seeds. One returned to the direct link, and at once
  adopted the relay again on a pong that was still on its way. A pong now counts only if its ping was sent during the current search.
- **A node that came back was sometimes relayed to**, because the relayed pong won the race. That looked harmless, until a test counted bytes: the change of path
  reordered appends, and a follower that lacked 4 MB cost 12 MB. The direct link now gets one more ping after a relay has answered.
- **A healthy cluster pinged.** A leader skips a heartbeat after a burst of entries, and its follower's `Accepted` had started a timer.
- **A firewall that refuses one node's connections, and not the other's, would have gone unnoticed.** Connections are used in both directions, so the lanes that the other node had
  dialled would work, pings included, and the rest would not. Now a node pings only on a connection that it dialled itself, and a failed dial starts a search. This was found by thought, and then tested.

## Measured

Real processes with two workers each, cut by nftables. A client of every node wrote and read a key on every shard, in turn. One run each, on a busy shared
machine, so the times are rough. The figure is when the last request that failed or took over 250 ms ended, counted from the fault.

| fault | 3 nodes | 5 nodes | 9 nodes |
|---|--:|--:|--:|
| all packets between two nodes dropped | 0.59 s | 0.62 s | 0.62 s |
| the same, answered with resets | 0.58 s | 0.57 s | 0.59 s |
| packets dropped in one direction | 0.59 s | 0.59 s | 0.62 s |
| every node keeps only a bare majority (5 and 18 links cut) | | 0.58 s | 1.11 s |
| a node is killed, and restarts with its link dropped | 1.03 s | 1.03 s | 1.19 s |
| it restarts, and only its own connection attempts are dropped | 1.02 s | 1.02 s | 0.85 s |
| it restarts, and only its own connection attempts are refused | 0.95 s | 1.10 s | 1.03 s |

In the first four rows no request failed and there was no election. The relay is in use after about 300 ms, and the rest is the coordinator's wait before it
resends. The direct link was in use again 1.0 to 2.0 s after it mended.

Since then, [all of a node's pings have been given one bound](../bugs/cluster/ping-storm.md), and [a link that loses only large packets](../bugs/cluster/large-packets.md) is relayed around too.

## Left undone

- In a cluster of more than about 120 nodes, a search may be [slow to find](../bugs/cluster/many-broken-links.md) the only node that reaches both ends.
- Greetings by address are not relayed. `init` needs every link, and a new node must reach one of its `--join` addresses.
