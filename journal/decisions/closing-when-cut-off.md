# A node that is cut off closes its cluster-mode port

**Conclusion.** No node answers `MOVED`. A node that has asked every shard in vain closes its cluster-mode port, and ends each connection between pipelines. All five stock clients leave it with their default settings. Only go-redis comes back by itself.

**The problem.** `MOVED` existed only to send clients away from such a node. It took 250 lines and 29 tests to decide when one was safe, it [was still not safe](../bugs/connections/overtaken-on-the-wire.md), and the safe cases [left out three of four clients](../bugs/connections/stuck-on-cut-off-node.md). Commit `fd0a86f8` has that design.

## When a node is cut off

| option | what became of it |
|---|---|
| More shards are silent than answer, as for `MOVED` | Argued. A node whose clients ask only for a lost shard would close its port, and so fail the requests for healthy ones. |
| It has heard from no other node | Argued. The nodes of a zone that is cut off hear each other, and have no shard between them. |
| All of its own replicas have no leader | Argued. In a large cluster it may have lost only its neighbours. It is kept as the trigger, since it costs nothing. |
| That, and then no shard answers a ping | **Chosen.** Such a node could serve nothing, so closing costs no request. It asks 256 shards a second, so among 4,000 it takes 16 seconds longer to decide. |

A node that still reaches one shard keeps its clients, although another node might reach more.

## When a connection may end

redis-py and go-redis send a whole pipeline again if its connection ends. ioredis and Lettuce send again only what was unanswered.

| option | what became of it |
|---|---|
| At once, when what has been read is answered | Argued. A long pipeline whose first writes committed before the cut would be paid twice. `pipeline_across_cut` is that case. |
| Some seconds after the last write that may have committed | Argued. A pipeline of 256 MB takes 20 seconds to arrive at 100 Mbit/s. |
| After a second in which nothing has arrived | **Chosen.** A caller that retries every 50 ms is never that quiet, so the last byte of its reply is withheld. A shared connection ends after any command instead. |

That second was at first counted from when the node found itself cut off. The simulator then showed a reply that had taken 2.6 seconds being withheld for 1.2 more, so it is counted from the last input. That alone ended idle connections at once, and `block_behind_moved` failed, since its block then went to a frozen node. So no quiet connection ends in the first second either.

A pipeline that the network interrupts for over a second, at the end of a command and just then, cannot be told from two. Its client's resend is a second write, as after any lost connection.

## Coming back

A returned node is in the map again within seconds, but a client must fetch that map. These are the only things that make each do so by default, from their sources and documented options.

| client | fetches a map |
|---|---|
| go-redis 9.14.1 | when its map is 10 seconds old |
| redis-py 8.1.0 | after a connection error, `MOVED` or `CLUSTERDOWN`, and on the push message `SMIGRATED` |
| ioredis 6.2.0 | after a connection closes with a command unanswered, `MOVED`, `TRYAGAIN` or `CLUSTERDOWN`. It turns push messages off in cluster mode. |
| Jedis 8.0.2 | after repeated connection errors, or `MOVED` |
| Lettuce 7.9.0 | after repeated failures to connect, `MOVED`, `ASK` or a slot with no node |

So a healthy node could prompt the last three only by an error that makes clients resend, or by hanging up and refusing connections. Both have made clients pay twice. It was no different before, since a stale map earned no `MOVED`.
`SMIGRATED` would serve redis-py alone, and was not built. redis-py fetches the map while it is reading another command's reply, so a frozen node would delay or fail a write that has committed.
A stale map costs a hop and nothing else. The test shows that the four come back with a periodic refresh.

**A claim that was withdrawn for ioredis.** The test also demanded that they come back at the next failure of any node. That held in three runs, and failed in one on four busy cores, whose log does not say for which client.
The guess was that the one map which the client fetched did not name the returned node. It was wrong. In eight runs on two cores each, with every node's map polled, ioredis alone stayed away, twice, while every map named that node.
ioredis had fetched none. It drops a closed connection from its pool in silence, fetches a map only if a command failed with it, and sends that node's slots to any node that is left. A node that is cut off answers all that it has read, so sometimes no command fails.
An idle ioredis shows this with no race: after a kill and a restart it had made no refresh, and had two of three nodes in its pool. A node could force one only by leaving a command unanswered, which the client would resend.
So the test demands it again of redis-py, Jedis and Lettuce, which came back in all eight runs, and of ioredis only with a periodic refresh.

**What went wrong.** With Jedis added, the test of a rolling restart hung in two of four runs. A thread dump showed one caller parked in commons-pool's `takeFirst`, on the pool of the node that had stopped. There were 24 callers for its 8 connections, and nothing wakes a waiter once those are destroyed. The program keeps to 8 commands at a time.

**Sending a client away from a healthy node,** once and between pipelines, was considered as a way to make it fetch a map. It was argued and not built.

- It would not work for most. Lettuce fetches a map only after five failures to connect, and would reconnect at once. redis-py's pool finds an idle connection closed as it takes it out, and reconnects in silence. Jedis tries the same node again first.
- It would cost right answers. "Between pipelines" is a judgement, from a second's silence or from the size of writes. On a node that is cut off, a wrong one needs a second fault, and nearly all that was just sent has been refused. On a healthy node every write has committed, so each wrong one pays twice.
