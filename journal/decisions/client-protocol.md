# The client protocol

**Conclusion.** Tallyport speaks the Redis protocol, and a transaction's ID travels inside its request, because stock clients resend without telling anyone.
The section on pipelines is superseded: a connection now runs [many commands at once](pipelines.md). The commands that the last section leaves out have [since been built](commands-that-read-first.md).

Code: `core/redis`. Reference: [docs/reference/commands.md](../../docs/reference/commands.md). Options marked *argued* were not built.

## The problem

A studio wants to keep its Redis clients, and those clients resend without telling anyone. In an earlier
study of ten clients, redis-py with its defaults sent one `INCRBY` **11 times** when replies were lost, and
a whole `MULTI` block as often. Its `transaction()` helper reran a trade that had committed. From their
source, go-redis, ioredis and Lettuce resend too. A server cannot tell a resend from a new request.

## Where the ID goes

| option | verdict |
|---|---|
| The server issues an ID | *argued*: it is lost with the reply that carries it |
| A command sets the ID on the connection beforehand | *argued*: a client that reconnects does not replay it |
| `TXID` inside `MULTI` | built, for code that already uses blocks; Lettuce may replay only a block's tail, which [takes more to catch](block-tails.md) |
| `TXN id clause...`, one command | built and recommended: whatever is resent, the ID is in it |

The errors that are not final have new prefixes for the same reason. go-redis resends a whole pipeline, its
successful commands included, if the first reply is `TRYAGAIN`, `CLUSTERDOWN`, `LOADING` or `READONLY`.

## The same reply for ever, from any node

`OUTCOME` must give `EXEC`'s array to a session that never saw the commands, perhaps in the other version of RESP.

| option | verdict |
|---|---|
| Store the reply's bytes | *argued*: they are in one version of RESP, and the shard that commits would have to render them |
| Store the commands | *argued*: every key and value would be kept twice, for ever |
| Store each command's *shape*, which says how its outputs become its reply | built: 1 or 2 bytes for most commands (21 for the 14 in the test that pins the format), and nothing for `TXN` |

So a command compiles to steps and a shape, and one function serves it inside and outside `MULTI`.

An aborted receipt has no shapes, yet a failed `INCR` must be `error` in a block where a failed `ADD` is
`notinteger` in a `TXN`. A block therefore numbers its commands from 1,001, above any clause. That costs one byte a step,
and the shards need not know that blocks exist.

The **fingerprint**, which tells a resend from a reused ID, chains xxh3 over the request's words. Hashing the compiled steps
would be shorter to write, but an upgrade that compiled a command differently would answer honest resends with `IDREUSED`.
It guards against mistakes, not against a client that forges collisions with its own IDs.

Keywords are hashed in upper case. Which arguments of a queued command are keywords comes from its usage line, so a key or a pattern that is spelt like one keeps its case.
Having each parser report its keywords was the other choice (*argued*), but a command that must ask something first may stop before it has read them all.

Watches stay out of it, since a client that reconnects has lost them. And a block with an ID whose `WATCH` failed
is not refused locally. An earlier copy may have committed, and nil would say that it had not. It asks the receipt's shard instead.

## Pipelines

One call is in flight for each connection, which gives the promised order with no further machinery. Overlapping
writes on different keys (*argued*) would let another client see the second without the first.

Reads in a row merge into one request of about 128 steps at most. Three things could make that visible:

- *One dead shard would fail them all.* After `UNAVAILABLE` they go again singly. The session keeps their bytes and rewinds
  the parser, so the common case copies no steps.
- *They could be too large together.* Those go again singly too.
- *The retry takes time.* The first version retried after any refusal. That was wrong: a read that has used its whole deadline and is tried
  again can miss the 3 s in which a reply is due. A lost shard is refused quickly the second time, but an overloaded one is not, so
  `OVERLOADED` now answers them all. An `UNAVAILABLE` that comes late, followed by a slow retry, can still overrun.

## Parsing and buffers

The parser is our own because it must do what a general RESP decoder has no reason to: skip an oversized request as it
streams past and keep the connection, lend out arguments without copying, and rewind. It allocates only for bytes that have arrived.

Redis buffers output without limit by default. Stopping at 256 KiB of unsent replies bounds that, but stopping input too would deadlock
with a client that writes a whole pipeline before reading, as redis-py does. So a session reads only 64 KiB ahead while it
waits for the cluster, and up to 32 MiB while it waits for the client.

8 MiB can spell a million one-byte keys, each of which becomes a far larger step. Hence the further limit of 250,000 arguments.

## What it costs

`cargo run --release -p tallyport-redis --example cost`: nanoseconds from bytes in to bytes out, with an instant node and the
system allocator. Each figure is the best of 20 runs on a busy shared machine; repeats differed by up to 7%.

| finding the command | `TXN` of 7 clauses | block of 4 with an ID | `GET` | `GET`, 16 pipelined | `HGET` |
|---|---|---|---|---|---|
| scan the table, busiest first | 942 | 1,274 | 176 | 106 | 251 |
| **hash the name, packed in one integer** | 954 | 1,046 | 160 | 109 | 198 |
| the same, forcing the length reader inline | 931 | 1,004 | 157 | 107 | 188 |

The guess that a scan of some fifty short names would be free was wrong: it cost `HGET` a fifth of its time, and would grow with each new command.
Forced inlining was within the noise, and was dropped.

## How it was checked

- Transcripts of bytes, calls and answers (`core/redis/tests/transcripts`).
- Properties: each command gets one well-formed reply, the same however the bytes are split and whether or not reads merge; garbage
  causes no panic and takes little memory. 256 cases each in the suite, and 100,000 each once.
- Once, with a throwaway in-memory store behind a session: 100,000 random string, hash and key commands, valid and not, half in each version of RESP,
  against Redis 7.0.15. No reply differed by a byte, the order of a hash's fields aside. `redis-cli` 7.0.15 showed hints for `TXN`.

## Room for more

A new command is one entry in its family's table and one function. `SETNX` and its kind look like a guard and a write, and were left out on purpose:
inside `MULTI` a failed guard would abort the block, where Redis answers 0. They need a conditional step, or a read followed by a watched write,
which would be one more kind of `Run` and of `Awaited`. New reply formats go at the end of `ReplyFormat`, since receipts name them by number.
