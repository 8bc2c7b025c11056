# Fewer copies of a read, and trades of other shapes

**Conclusion.** A leader writes values straight into its reply, and a coordinator lends a turn's answers to the sessions from one buffer. Reads of sets, sorted sets, lists and lifetimes now take the path of reads of strings and hashes.
Sessions, coordinator and shards together spend 4,000 to 5,000 fewer instructions on a trade and its five reads. **The aim of 25,000 was missed.** [A later pass](stock-clients.md) has newer figures for the other shapes. Their profile is flat, and the copies cost less than was thought.

## The problem

A value was copied from the shard's answers to its outbox, and then to a frame. At the coordinator it was copied into an allocation of its own, which passed through two lists of effects, and then into the session's buffer.
The three trades of `scripts/shapes` had also gained little from the short paths. Profiles showed general causes:

- `SISMEMBER`, `SMEMBERS`, `SCARD` and `TTL` were not simple reads, so each had a call, a message and a plan of its own.
- Finding a key's braces took a loop over its bytes, which long keys paid for at every hop.
- A read of a leader on the coordinator's own node made a ReadIndex round for each shard, which is a third of all reads on three nodes.
- Each field of a large hash was found by a search of the whole hash.

## What was chosen

| question | choice | what was set aside |
|---|---|---|
| Where does a leader put values? | In the reply that is open in its outbox. A read that turns out not to be simple is cut off again. | A buffer of answers, which was copied. |
| How does an answer reach its session? | It is lent from the turn's [snapshots](../../core/model/src/txn/request/snapshots.rs). A session that cannot use it at once makes it an owned answer. | An allocation for each. |
| How are fixed fields encoded? | With one check of capacity for a record, which takes a few lines of unsafe code. | A check for each field, at about nine instructions. |
| How does a batch read a collection? | At a [glance](../../core/shard/src/eval/plan/glance.rs), if all that it needs is in memory and within the limits. Otherwise the general path answers. | A plan for each read. |
| Who confirms a leader on the coordinator's own node? | Among three nodes, one follower, which is asked once for all shards. Among more, a round. | Asking a follower everywhere. A trade's messages fell from 18.0 to 16.1 in `small`, but rose from 21.1 to 22.3 in `fleet`, and from 36.2 to 38.8 in `sparse`. |

A round takes the quicker of two followers. So on three nodes, a follower that stops now delays some reads by 10 ms or more, until they fall back on a round and the other follower is asked.

## Figures

These are Callgrind's instructions for a trade, from `scripts/trade-cost`, at `4281329f` and `37e32271`. Most of the whole trade's fall is from [other work](turn-cost.md) between those commits.

| shape | sessions | coordinator | shards | whole trade |
|---|--:|--:|--:|--:|
| `small` | 21,000 to 18,700 | 20,900 to 20,800 | 30,600 to 29,100 | 120,200 to 103,800 |
| `fleet` | 21,000 to 18,700 | 20,400 to 18,800 | 31,800 to 30,700 | 109,600 to 95,800 |
| `sparse` | 25,700 to 23,300 | 24,900 to 23,300 | 32,000 to 31,200 | 173,700 to 144,400 |

These are microseconds of CPU on three nodes of one core, at `b6749427` and `37e32271`, so they include every change since that release. The builds took turns on a very busy machine, with no profile-guided build. About half of the time is the kernel's.

| load | two pairs of runs | ratio | aim |
|---|---|--:|--:|
| `peak`, 256 plain connections | 308 to 167, 292 to 188 | 0.59 | 0.6 |
| `peak`, 512 callers with `--multiplex` | 345 to 182, 279 to 210 | 0.64 | 0.6 |
| `json-blocks` | 291 to 206, 280 to 190 | 0.69 | 0.65 |
| `sets-and-expiries` | 119 to 77, 126 to 90 | 0.68 | 0.65 |
| `wide-hashes` | 638 to 579, 725 to 556 | 0.84 | 0.65 |
| pipelined `GET` | 3.9 to 2.1, 3.2 to 1.9 | 0.58 | 0.6 |
| pipelined `SET` | 42 to 22, 33 to 20 | 0.56 | 0.6 |
| pipelined `SET` with `EX` | 42 to 27, 43 to 34 | 0.72 | 0.6 |
| pipelined `MULTI` | 194 to 115, 200 to 130 | 0.62 | 0.6 |

Six of the nine miss their aim. The noise is as large as most of the margins: a single earlier pair gave 0.65 for `wide-hashes`, 0.41 for `GET` and 0.66 for `MULTI`.

## What gained nothing

- Keeping the parser's table of words on the stack took parsing from 2,235 instructions to 2,337.
- Writing a short bulk string inline, and dropping a plan by value, only moved their costs.

## What is left

- A `Decide` runs more code than the instruction cache holds, and misses it over 500 times.
- A rare step is decoded about fifteen times in a trade that has one.
- A pipelined `MULTI` across shards is still a transaction of its own. Merging such blocks would tie their keys to any shard that is lost.
- A session does not yet group a write's steps, a request and a call are as large as before, and a light hold does not point to its intent. Each might gain about 1,000 instructions, which was not measured.
