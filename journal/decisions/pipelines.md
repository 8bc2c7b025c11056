# Many callers on one connection

**Conclusion.** Commands with IDs overlap unless they share a key, and plain writes commit in batches, which [span shards](short-pipelines.md), and [hold no keys for a lost one](../bugs/transactions/long-hostage.md). One connection then carries 0.85 to 1.12 times the trades of 64 connections.
A connection that many callers share should send `CLIENT UNORDERED ON`, which keeps one caller's hot key or lost shard from holding up the others.

## The problem

node-redis, Lettuce and StackExchange.Redis send all their callers' commands down one connection. A session ran one write at a time, so 64 callers
got 615 transactions a second where 64 connections got 4,768, and `redis-cli --pipe` loaded 1,028 keys a second. `ASYNC` is no answer for these
clients: they match replies to callers by order, and would hand one caller another's reply.

## The design

[The rules](../../docs/reference/commands.md#pipelines-many-callers-on-one-connection) let a command with an ID pass any that shares no key with it. Commands without an ID keep Redis's order.
A session now compiles commands ahead into a queue ([`pipeline.rs`](../../core/redis/src/session/pipeline.rs)), and holds early replies until their turn.

- **Commands with an ID** wait only for the last earlier command on each of their keys and their ID.
- **Plain commands** go in batches, one at a time ([`batch.rs`](../../core/redis/src/session/pipeline/batch.rs)). A run of writes is one transaction, which nobody can see in part.
- **A failed batch** has had no effect, so its first command goes again alone, under the first try's deadline, and batches then double in size. One rule thus covers a step that fails,
  a shard that is down or full, a missing right and a reply that is too large: only a command that went alone reports an error.
- **`UNKNOWN` is the exception.** The batch may have committed, so every write in it is told so. A read among them is told `UNAVAILABLE`. Running that read again would be wrong, since it could see a write that was sent after it.

These were considered and not built:

| option | why not |
|---|---|
| Start commands strictly in order, and stop at the first that must wait | Two plain reads may not overlap. Callers that read and then trade would send their reads one at a time, and each would hold up the trades behind it. |
| Overlap plain writes to different keys | Another client could see the second without the first. |
| Split a failed batch at the position of its fault | Only an abort has a position, so the other failures would need a second mechanism. |

The queue replaced the older way of merging reads, which kept their bytes in the parser in order to parse them again.

## First numbers

Three nodes with one worker each, and the client, shared three cores of a machine whose load average was 50 to 110. The build had no link-time optimisation, and each node-redis figure
is from 4 seconds, so all of this is rough. The client was node-redis 6.4.0 with 64 callers and 100,000 wallets. Each cell is a rate on one connection, and then the rate on 64.

| a second | before, on disk | after, on disk (two runs) | before, on tmpfs | after, on tmpfs (three runs) |
|---|---|---|---|---|
| `TXN` on two wallets | 615 / 4,768 | 2,851 / 3,072; 4,035 / 3,532 | 976 / 5,385 | 10,885 / 5,811; 7,683 / 9,262; 5,772 / 5,487 |
| `MGET`, then `TXN` | 387 / 3,175 | 2,450 / 2,034; 3,561 / 2,584 | 1,050 / 3,448 | 7,734 / 4,183; 5,212 / 3,765; 4,395 / 3,633 |
| `MGET`, then `INCR` | 738 / 4,205 | 5,232 / 3,148; 6,224 / 3,178 | 2,054 / 4,090 | 9,648 / 6,179; 14,666 / 5,308; 9,440 / 4,294 |
| `SET`s by `redis-cli --pipe` | 1,028 | 34,474; 60,523 | 3,558 | 98,120; 109,272; 71,094 |

The aim of 0.6 of the rate on 64 connections is met, with 0.83 at worst. Ratios above 1 probably mean only that the client shared the nodes' cores, and does less work with one socket.
The aim of 100,000 `SET`s a second was not met on disk here. [The later numbers](#numbers-on-quiet-cores) are from quiet cores.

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

## One caller's trouble

The first design was fast while all went well. Under faults, one caller's trouble reached the others on its connection:

| what was seen | cause | what changed |
|---|---|---|
| Reads of healthy shards waited 14 s behind refusals for a lost one. | Each command got fresh time when it reached the head of the queue. | A command has one deadline, which runs from when the node read it ([`arrivals.rs`](../../core/redis/src/session/arrivals.rs)). |
| A fee account took a connection from 29,180 trades a second to 858. | Trades that shared any key ran one at a time. | Commands with IDs that only add to a key overlap ([`key_order.rs`](../../core/redis/src/session/pipeline/key_order.rs)). |
| Callers who buy from one numbered counter ran one at a time. | They read the counter, so their order shows. | `CLIENT UNORDERED ON` lets a client say that it needs no order. |
| A stopping node neither served its connections nor closed them. | It stopped reading before it handed over its shards. | It serves during the leader transfer, answers what it has read, and closes. |
| A command of 32 KiB in a block or after `ASYNC` could wait in its socket without limit. | It could not be refused: `EXECABORT` would read as final, and an `ASYNC` reply needs its number. | `EXEC` answers `OVERLOADED` for such a block, and the parser keeps the number of a command that it drops. |
| Work went on for clients that had hung up. | A connection was closed only when a write failed. | It is closed when the kernel reports the reset. |

The last change is smaller than we expected. Of 2,000 dependent transactions from a client that had hung up, 3 ran before it and 2 after, since the deadlines had already removed the backlog.
It matters when no further reply is ready to be written. Closing at the end of the input would be sooner still, but would fail clients that close only their sending side and go on reading.

### Plain writes that share a transaction share their fate

Eight connections pipeline single-key `INCR`s, and two of five nodes die. If a batch's anchor is on a shard that is lost, the batch's keys on healthy shards stay locked until that shard returns.
Each of those writes would have been safe alone. We built and ran the alternative:

| option | keys held on healthy shards | `redis-cli --pipe`, a second |
|---|---|---|
| Batch all plain writes in a row. **Chosen.** | 15 | 70,287 |
| Batch only those that share a slot (`4301e2e`, removed by `48a37b9`). | 0 in three tries | 591 |
| The chosen design, after `CLIENT UNORDERED ON`. | 0 in three tries | |

Both rates are from a busy machine and a build without link-time optimisation. Batching by shard would do little better than by slot, since neighbouring commands rarely share a shard.

No simple design gives order, speed and independence together. If nobody may see a later write without an earlier one, then either the later waits for the earlier to commit, at one commit's latency for each,
or they commit together. In that case a shard that holds one of them cannot decide alone. It could not commit when the others fall silent, since an earlier write may never have reached its shard,
and it could not abort, since the client may have been told `OK`. Sending the whole batch to every shard would let any of them finish it, but that is a second commit protocol, with a copy of each write for each shard.

So the default keeps Redis's order and the speed of bulk loads. A connection that many callers share needs neither, and should send `CLIENT UNORDERED ON`, as the TypeScript package does.

### A lost shard must not cost the others their batches

A batch that was unavailable used to be tried again one command at a time. A hostile test sent 10,000 `GET`s a second on one connection, one in twenty of them for a shard that had long been lost.
Every batch then failed, the connection fell to one round trip a command, and 59% of the commands for healthy shards got `OVERLOADED`, at a median of 3.1 s.

| option | why not, or why |
|---|---|
| Halve a failed batch | With one bad command in twenty, that still takes about one request for every two or three commands. Argued, not built. |
| Name the shard in every `Unavailable` answer | It reports one lost shard at a time, and changes every place that makes or reads that answer. Argued, not built. |
| Ask the coordinator which shards are lost, refuse the commands that name them, and send the rest together | **Chosen.** The coordinator answers at once from what it already knows. |

All 76,000 commands for healthy shards are now served, as `GET`s or as `SET`s, at a median of 37 ms. Most of that is the one ping's chance that the lost shard gets.
Our first draft answered the refused commands at once. That would have let a later command with an ID pass an earlier plain one, since it waits only for the last command on its key. They are now answered in their turn.

### A key that keeps failing goes alone

One connection sent 5,000 `INCR`s a second, one in twenty of them for a key that held no integer. Every batch that reached such a command failed, and the width started again from one.

| option | why not, or why |
|---|---|
| Number the commands of a batch, so that an abort names the one at fault | Each failure still costs three requests, and it does nothing for reads. Argued, not built. |
| Answer the command at fault at once, and send the rest together | It would fail before the commands ahead of it had taken effect, which breaks their order. Argued, not built. |
| Remember the first keys of the last 16 commands that failed, and send commands on those keys alone | **Chosen.** Each failure costs two requests, and nothing is tried twice. |

A test of 1,000 writes took 545 requests before and 104 after. In single runs of three nodes on 12 quiet cores, the median of the other commands fell from 4,660 ms to 5 ms.
On a starved machine it fell from 16 s, with 46% refused, to 1.1 s with none refused. Failures that keep moving to new keys are not helped.

### Four bugs that reviewers and the simulator found

- **A lifetime counted from when its command was queued.** To let `SET ... EX` overlap others, we told it the time early, reasoning that asking the time has no effect. Behind 6,000 transactions on its key,
  `SET k lease EX 1` was acknowledged and had already expired. The simulator missed it, because its model took whatever time the session had been told.
  Making such commands run alone again would be correct, but a `SET ... EX` before each trade would then stall the whole connection. So a queued command keeps its arguments, and is compiled again when it starts.
  The simulator now takes the time from its own clock, and fails at seed 0 without the fix.
- **A `MULTI` could be refused as a large request,** and the commands of its block then ran one by one. While a client left its replies untaken, the parser stood in the middle of a small command, and all the input behind it was counted as that command's.
  A command is now large only when the parser has used up its input.
- **Late commands were refused one in each turn,** so the last of a long queue was answered after 3.001 s in one seed. The session now refuses, all together, those that have waited 2.5 s.
- **Reads in a pipeline got `UNAVAILABLE` with no fault,** 36 times in one run with surges. A read that starts with a few milliseconds left can run out behind any writer, and the shard took that for a lost anchor.
  It now answers so only if the writer is stuck, as it already did for writes, and otherwise the client hears `OVERLOADED`.

## Numbers on quiet cores

Three nodes with three workers each, and the client, had 12 cores to themselves. The data was on a disk that other work shared. It is the release build, and each figure is from 3 seconds of
[`scripts/callers.cjs`](../../scripts/callers.cjs), which runs 64 callers on stock node-redis 6.4.0.

| trades a second | one connection | 64 connections | ratio |
|---|---|---|---|
| `TXN` | 16,947 | 18,282 | 0.93 |
| `TXN` with a fee | 15,134 | 13,526 | 1.12 |
| `MGET`, then `TXN` | 12,682 | 12,412 | 1.02 |
| `SET ... EX`, then `TXN` | 8,935 | 10,562 | 0.85 |
| a numbered counter | 580 | 14,782 | 0.04 |
| the same, unordered | 15,127 | 16,861 | 0.90 |

The aim of 0.6 is met, except where the rules require order: callers who all read one counter need `CLIENT UNORDERED ON`.
`redis-cli --pipe` loaded a million new keys at 157,511, 164,355 and 151,247 a second, against an aim of 100,000.
After the first three fixes above, the same ratios were 0.94, 0.93, 1.21, 0.93, 0.04 and 1.06, and the loads ran at 188,918, 165,155 and 131,522.
With the admission control that is driven by delay, they were 0.92, 1.06, 1.35, 0.96, 0.04 and 1.01, and the loads ran at 170,780, 169,648 and 173,235.

Replies in order have a price: a read waits for the commits before it. With `tallyport workload run peak --rate 20000` on tmpfs, the median read took 3.5 to 3.7 ms with `--multiplex` and 1.5 ms with `--async`,
and trades took about 3.5 ms either way. On a disk that other clusters were using heavily, one run with `--multiplex` had a p99 of 160 ms for both. So a shared connection cannot be expected to keep the budget of 5 ms for reads.

## How it is checked

- [`ordering.rs`](../../core/redis/tests/ordering.rs) states the rules in five lines, and holds a session to them against a node that answers in any order and fails in every way.
- The transcripts `callers.txt` and `batches.txt` show each case. Five rules were taken out in turn (they are in `scripts/mutants.d`), and these tests noticed each.
- The harness's *pipelines* scenario checks order on shared keys, and the 3 seconds, through crashes, partitions and lost majorities.
- [A process test](../../shell/cli/tests/processes/pipelines.rs) checks that no snapshot shows a later plain write without an earlier one, while nodes die.
- [`deadlines.rs`](../../core/redis/tests/deadlines.rs) checks the deadlines and the lifetimes against a clock that it controls.
- The simulator's Redis clients pipeline through the same `Session`, with and without `CLIENT UNORDERED ON`, and it checks their order and their replies.
