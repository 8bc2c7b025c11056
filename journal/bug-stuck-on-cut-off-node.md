# A stock cluster client stayed with a node that was cut off

A fix for redirects kept a stock cluster client that reads and trades from ever leaving a node that was cut off from its peers, so a `TXN` that is resent may now be redirected.

**How it showed.** A firewall cut one of three nodes off from the others, while the [stock programs](../clients/stock/README.md) alternated `TXN` and `GET`. These are the seconds until all of a program's callers were trading again, with default settings:

| | redis-py | ioredis | Lettuce | go-redis |
|---|---|---|---|---|
| before [that fix](bug-read-before-moved.md), one run | 3.1 | 4.6 | 2.8 | 3.2 |
| with it, one run | **not in 70** | **not in 70** | **not in 70** | 5.3 |
| now, two runs | 3.0 and 3.3 | 2.8 and 3.6 | 3.2 and 3.3 | 2.9 and 3.0 |

**The cause.** They take no `UNAVAILABLE` as a reason to fetch a map, and a connection on which a write had followed a read could never be answered `MOVED`, since a node cannot tell where a pipeline ends.

**The fix.** A `TXN` that comes a second time, word for word, shows that a pipeline has begun since its first send. It may be redirected if every request since then was refused, and none is under way. Sending that pipeline again then changes no answer.

**The tests** are `a_client_that_reads_and_trades_is_sent_away_from_a_node_that_is_cut_off_when_it_resends` and the two that follow it. The mutants are `resend_after_effect` and `resend_beside_request`.
The first replaces an expected failure in which the node that was cut off went on committing, which such a node cannot do.

**The wrong guesses.** Closing the connection also makes some clients resend a whole pipeline. A repeated ID alone is not enough, since a pipeline may hold a `TXN` and its `OUTCOME`, and a client may resend a whole pipeline on the same connection.

**The cost.** A connection remembers up to 64 digests while its node is cut off. No format changed.

## What is left

A node sees the same bytes from a client that waits for each reply as from one whose pipeline the network has cut into single commands. So no rule sends every such client away and is safe for every pipeline. These two cases are open, and each has an expected failure in [`cluster_mode.rs`](../core/redis/tests/cluster_mode.rs).

- A pipeline that does hold the identical `TXN` twice can be redirected at the second. If it began with a read and another write, and its client sends all of it again, that read sees that write.
- A client that has [written without an ID](bug-moved-pipeline.md), or that reads and trades but resends no `TXN`, is not sent away. Nor is one that keeps getting `UNKNOWN`, or that goes strictly in turn through more than 64 transactions. It must refresh its map periodically.
