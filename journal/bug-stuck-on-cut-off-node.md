# A stock cluster client stays with a node that is cut off

This bug is open, and is the price of a wrong answer's fix: a stock cluster client that reads and writes, and never refreshes its map, does not leave a node that is cut off from its peers.

**How it shows.** A firewall cut one of three nodes off from the others, while the [stock programs](../clients/stock/README.md) alternated `TXN` and `GET`. These are the seconds until all of a program's callers were trading again, in one run each:

| | redis-py | ioredis | Lettuce | go-redis |
|---|---|---|---|---|
| with default settings, before [that fix](bug-read-before-moved.md) | 3.1 | 4.6 | 2.8 | 3.2 |
| with default settings, now | **not in 70** | **not in 70** | **not in 70** | 5.3 |
| with the map refreshed every 5 seconds, now | 5.6 | 5.7 | 5.1 | 5.5 |

No answer was wrong. But the interface says that such clients fail over by themselves.

**The cause.** They take no `UNAVAILABLE` as a reason to fetch a map, and a connection on which a write has followed a read may not be answered `MOVED`. Nor may one that has [written without an ID](bug-moved-pipeline.md).

**Why it is open.** A node cannot tell where a pipeline ends. Closing the connection would also make some clients resend a whole pipeline. An ID that comes a second time suggests that a new pipeline has begun, but does not prove it. Neither has been tried.

**The test** is `expected_failure_a_client_that_reads_and_trades_is_sent_away_from_a_node_that_is_cut_off`.
