# Many callers on one connection

## The problem

node-redis, Lettuce and StackExchange.Redis send all their callers' commands down one connection. A session ran one write at a time, so 64 callers
got 615 transactions a second where 64 connections got 4,768, and `redis-cli --pipe` loaded 1,028 keys a second. `ASYNC` is no answer for these
clients: they match replies to callers by order, and would hand one caller another's reply.

## The design

[The rules](../docs/commands.md#pipelines-many-callers-on-one-connection) let a command with an ID pass any that shares no key with it. Commands without an ID keep Redis's order.
A session now compiles commands ahead into a queue ([`pipeline.rs`](../core/redis/src/pipeline.rs)), and holds early replies until their turn.

- **Commands with an ID** wait only for the last earlier command on each of their keys and their ID.
- **Plain commands** go in batches, one at a time ([`batch.rs`](../core/redis/src/pipeline/batch.rs)). A run of writes is one transaction, which nobody can see in part.
- **A failed batch** has had no effect, so its first command goes again alone, under the first try's deadline, and batches then double in size. One rule thus covers a step that fails,
  a shard that is down or full, a missing right and a reply that is too large: only a command that went alone reports an error.
- **`UNKNOWN` is the exception.** The batch may have committed, so every write in it is told so. A read among them is told `UNAVAILABLE`. Running that read again would be wrong, since it could see a write that was sent after it.
- **A command that arrives by itself** skips the queue, so a connection with one request at a time pays nothing.

These were considered and not built:

| option | why not |
|---|---|
| Start commands strictly in order, and stop at the first that must wait | Two plain reads may not overlap. Callers that read and then trade would send their reads one at a time, and each would hold up the trades behind it. |
| Overlap plain writes to different keys | Another client could see the second without the first. |
| Split a failed batch at the position of its fault | Only an abort has a position, so the other failures would need a second mechanism. |

The queue replaced the older way of merging reads, which kept their bytes in the parser in order to parse them again.

## Numbers

Three nodes with one worker each, and the client, shared three cores of a machine whose load average was 50 to 110. The build had no link-time optimisation, and each node-redis figure
is from 4 seconds, so all of this is rough. The client was node-redis 6.4.0 with 64 callers and 100,000 wallets. Each cell is a rate on one connection, and then the rate on 64.

| a second | before, on disk | after, on disk (two runs) | before, on tmpfs | after, on tmpfs (three runs) |
|---|---|---|---|---|
| `TXN` on two wallets | 615 / 4,768 | 2,851 / 3,072; 4,035 / 3,532 | 976 / 5,385 | 10,885 / 5,811; 7,683 / 9,262; 5,772 / 5,487 |
| `MGET`, then `TXN` | 387 / 3,175 | 2,450 / 2,034; 3,561 / 2,584 | 1,050 / 3,448 | 7,734 / 4,183; 5,212 / 3,765; 4,395 / 3,633 |
| `MGET`, then `INCR` | 738 / 4,205 | 5,232 / 3,148; 6,224 / 3,178 | 2,054 / 4,090 | 9,648 / 6,179; 14,666 / 5,308; 9,440 / 4,294 |
| `SET`s by `redis-cli --pipe` | 1,028 | 34,474; 60,523 | 3,558 | 98,120; 109,272; 71,094 |

The aim of 0.6 of the rate on 64 connections is met, with 0.83 at worst. Ratios above 1 probably mean only that the client shared the nodes' cores, and does less work with one socket.
The aim of 100,000 `SET`s a second was not met on disk here. It has not been measured on a quiet machine.

The session's own cost (`cargo run --release -p tallyport-redis --example cost`) is unchanged for a lone `TXN` (627 ns before, 582 after) and a lone `GET` (148, 153).
A pipelined `GET` went from 85 to 237 ns, which is the price of having one mechanism.

## What went wrong, and what it costs

**A fixed limit for each connection closed clients that used to be served.** The first version let every connection compile 256 KiB ahead. With `--memory 256MiB`,
`redis-benchmark -c 300 -P 1000` then passed the clients' budget, and the node closed connections. Now the connections that are pipelining share a sixteenth of that budget, and none is closed.
Their batches are then small: that benchmark's `GET`s ran at 137,000 a second, against 301,000 before.

**Batches from many connections conflict where single writes did not.** With `redis-benchmark -c 50 -P 16`, on tmpfs:

| a second | before | after (two runs, the first with the fixed limit) |
|---|---|---|
| `SET`, 100,000 keys | 25,253 | 45,113; 38,486 |
| `SET`, 1,000 keys | 18,371 | 15,839; 11,547 |
| `INCR`, 20 keys | 35,993 | 54,250; 52,402 |
| `INCR`, one key | 38,462 | 197,368; 170,455 |

A batch that has had to wait for a lock should make the next one smaller, but a session is not told of waits. That is left to do.

**An error in the old retry was found by reading.** When a merged read was refused for want of a right, its first command went again under the deadline of whichever request the connection
had made last, however long ago. A refusal by the session now starts no deadline.

## How it is checked

- [`ordering.rs`](../core/redis/tests/ordering.rs) states the rules in five lines, and holds a session to them against a node that answers in any order and fails in every way.
- The transcripts `callers.txt` and `batches.txt` show each case. Five rules were taken out in turn (they are in `scripts/mutants.toml`), and these tests noticed each.
- The harness's *pipelines* scenario checks order on shared keys, and the 3 seconds, through crashes, partitions and lost majorities.
- [A process test](../shell/cli/tests/processes/pipelines.rs) checks that no snapshot shows a later plain write without an earlier one, while nodes die.

The simulator's clients do not pipeline.
