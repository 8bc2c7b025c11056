# A stock cluster client stays with a node that is cut off

A stock cluster client that read and traded was never redirected, so it stayed with a node that was cut off. `MOVED` is gone, and such a node [closes its port](../../decisions/closing-when-cut-off.md). The rest of this entry is from before that.

**How it showed.** A firewall cut one of three nodes off from the others, while the [stock programs](../../../clients/stock/README.md) alternated `TXN` and `GET`. These are the seconds until all of a program's callers were trading again, with default settings:

| | redis-py | ioredis | Lettuce | go-redis |
|---|---|---|---|---|
| before [the fix for reads](read-before-moved.md), one run | 3.1 | 4.6 | 2.8 | 3.2 |
| with it, whose rule holds now, one run | **not in 70** | **not in 70** | **not in 70** | 5.3 |
| with the attempt below, two runs | 3.0 and 3.3 | 2.8 and 3.6 | 3.2 and 3.3 | 2.9 and 3.0 |

**The cause.** They take no `UNAVAILABLE` as a reason to fetch a map, and a connection on which a write has followed a read is never answered `MOVED`, since a node cannot tell where a pipeline ends.

**The attempt, which was undone.** A `TXN` that came a second time, word for word, was taken to begin a new pipeline, and could be redirected. But one pipeline may hold the identical `TXN` twice. If it began with a read and another write, and its client sent all of it again, that read saw that write.
The mechanism is gone, and `a_pipeline_that_holds_one_txn_twice_is_not_redirected` fails with it.

**Why no design keeps both.** One client sends `GET a`, a `TXN` that writes `a`, and then any commands, and waits for each reply. Another sends the same as one pipeline, which the network delivers at the same moments. The node sees the same bytes at the same times, so it must answer both alike.
It cannot have held the write back, since it was not yet cut off. To send the first client away it has only these means, and the second may answer each by sending its whole pipeline again:

- `MOVED`.
- `CLUSTERDOWN`, `TRYAGAIN`, `LOADING` or `READONLY`, which [the interface](../../../docs/reference/interface.md) forbids for that reason.
- Closing the connection, or falling silent until the client does.

The second `GET a` then carries nothing that tells it from a new read, which must see the acknowledged write. A push message would repeat nothing, but a client that speaks RESP2 cannot be sent one.

**What avoids it.** go-redis and the three packages refresh their maps by default. Set `slotsRefreshInterval` in ioredis and `enablePeriodicRefresh` in Lettuce, and call `nodes_manager.initialize()` from a timer in redis-py. The stock programs do so when `REFRESH_SECONDS` is set.
With the attempt undone, none of those three had left after 30 seconds by default. With a refresh every 5 seconds, all had in each of three runs, but not always for good: the last stall ended after 2 to 7 seconds for redis-py, 2 to 22 for ioredis, and 24 for Lettuce.
In the run that was traced, the node that was cut off named itself in its map again for some seconds, about ten after its clients had left, and Lettuce went back to it until its next refresh. That [has been fixed since](cut-off-node-calls-back.md), and the times were not measured again.
A connection that begins with `CLIENT UNORDERED ON`, and whose writes all have IDs, is still redirected, as `a_trader_whose_connection_is_unordered_is_sent_away` shows.

**The expected failures** are in [`cluster_mode.rs`](../../../core/redis/tests/cluster_mode.rs): a trader that resends a `TXN`, one that resends a read, and a client that has [written without an ID](moved-pipeline.md).

**The cost** is the middle row of the table. Such a client gets `UNAVAILABLE` for the slots that it sends to that node, until the cut ends. No format changed.
