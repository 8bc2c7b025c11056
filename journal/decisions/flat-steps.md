# Flat steps, and sessions that take a read at a time

**Conclusion.** A request's steps and its outputs each lie in one buffer, which is checked once and read in place. A session checks its connection's state once for each read of the socket.
With `ASYNC`, the sessions' part of a trade and its five reads fell from about 46,000 instructions and 1,360 instruction-cache misses to about 29,000 and 480. Ordered pipelines gained much less, and a lone command hardly anything.

## The problem

A step was an owned value of 88 bytes. It was built, encoded, decoded and dropped at each hop, and its key's slot was worked out again wherever it was needed.
Every command also passed through all of a session's checks, and through the table of connections, by itself. `scripts/trade-cost` showed both.

## The form

| choice | why |
|---|---|
| A step has a head of 16 bytes, with its slot, and then its own key. | Any sequence of steps is valid, so a coordinator divides them by copying. A flag for "the same key as before" would save bytes, but would go wrong under any filter. |
| Nine operations are inline. Any other is its old encoding behind the same head. | The command table and the evaluation of rare steps stayed as they were. |
| Counts, weight and traits are worked out while steps are checked, and never stored. | Their meaning can change without a migration. |
| Flat outputs are the old encoding of each output in turn. | Receipts and records needed no migration. |
| Through serde, both types are the lists that they replace. | Old intents open, and the fuzzer and the golden files work as before. Only rare messages pay for it. |
| A hash travels packed as its shard keeps it, and the session turns it into RESP. | It is shorter on the wire, and one copy for the leader. |

A request's fingerprint is a hash of its words, so it did not change. Its cost, about 65 instructions a word, cannot change either.

## What each change gained

The figures are instructions for a trade and its reads, in the functions that were changed, from `scripts/trade-cost`. The changes were measured together, and divided by that profile.

| change | before | after |
|---|--:|--:|
| Runs of `ASYNC` commands: polling, dispatch, the table of commands and the rotation | 17,000 | 8,000 |
| A hash's strings are copied in pieces of a fixed size | 6,700 | 3,800 |
| Steps borrow their words, and slots are found eight bytes at a time | 5,600 | 4,000 |
| Lengths are parsed as whole words | 3,700 | 2,700 |

The switch to flat types gained almost nothing by itself, while shards and coordinators still made owned copies: 289,800 instructions became 282,700 together with the first frames, and misses rose from 9,620 to 10,365.

The next table is from `core/redis/examples/cost.rs` under Callgrind, and includes the few hundred instructions with which that program answers.

| instructions for a command | at first | keys only listed, and outputs dealt in place | with runs |
|---|--:|--:|--:|
| `GET`, 16 pipelined | 4,714 | 3,887 | 3,409 |
| `SET`, 16 pipelined | 5,126 | 3,985 | 3,525 |
| `GET` alone | 6,683 | 6,343 | 6,224 |
| `TXN` of seven clauses, alone | 14,835 | 13,940 | 13,824 |
| a block of four with an ID | 22,365 | 21,712 | 20,851 |

## What went wrong

- **Owned outputs shared their bytes, and flat ones did not.** Thousands of copies of one `TXN` are answered at once, and each then held its own 60 KB. `tools/defects/replies_to_copies.py` found a node of 256 MiB at 844. Such an answer is now shared first.
- The steps of one command likewise shared a long key. Now each has a copy, which counts as its block's memory. In a pipeline, 18 KB could so become 8 MB that waited, and `tools/defects/long_keys_in_pipelines.py` took a node beyond its memory. Such a command is no longer compiled ahead, and goes straight to the coordinator, which counts it.
- The first version cleared room in the output for a whole hash. Writing a kilobyte at a time on the stack needs no such pass.
- Idle connections were first given a timer. A worker never sleeps for long, so they need none.

## Long keys with many fields

100 connections each sent 20 `ASYNC HMGET`s of a 4 KB key with 1,900 fields, to one of three nodes of 256 MiB. Nearly all were refused, but only once each had been compiled into 8 MB.
A profile gave 61% of the time to the slot's CRC, which was worked out for each step, and most of the rest to the copies and their page faults. A turn's budget counts time, but looks at the clock only after 32 calls, which then took most of a second.

Two things changed, both only for requests whose keys come to 64 KiB. They were measured together.

- A plan remembers the slot of its last long key.
- A session is told how many bytes of steps its coordinator would take. A command on hashes or sets, or a `ZMSCORE`, whose copies would exceed that or the limit on a request is refused before any is made.

| build | the node's CPU seconds | a bystander's longest wait | elections | served |
|---|--:|--:|--:|--:|
| `b6749427`, with shared keys | 1.1 | 0.3 s | 0 | 17 |
| flat steps | 56 | 12.6 s | 2 | 3 |
| with both changes, three runs | 0.3 | 0.2 s | 0 | 6 to 8 |
| each command in a block: `b6749427` | 1.8 | 0.1 s | 0 | not counted |
| in a block, with only the remembered slot | 16.6 | 2.0 s | 5 | not counted |
| in a block, with both, three runs | 1.6 to 2.1 | 0.2 s | 0 | not counted |

The changed builds used the `quick` profile, and the machine was busy. The first version left blocks out, and the fifth row shows that the slot alone is not enough.

**What is left.** A command that fits still makes its copies, so fewer fit at once: without `ASYNC`, 39 and 50 were served, against 68. Steps that come from a read phase, as a script's and `RESTORE`'s do, are neither refused early nor spared the CRC. By the profile above that is about 20 ms for 8 MB, but no flood of them was tried. The coordinator's count of refusals leaves out the early ones.

## Idle connections

A connection kept up to 32 KiB of buffers and about 5 KB of tables for ever. So 1,200 idle ones left a small node no room for a block, and 8,000 kept it over its budget, in which state every turn sorts all connections.
One that has been quiet for a second now frees them. `tools/defects/idle_pool_refuses_blocks.py` and `idle_pool_slows_every_turn.py` guard that.

## What stands in the way

- An ordered command still gets an entry of about 300 bytes and a buffer of its own, and is then copied into its batch. One entry for a whole run of plain commands, divided only if its batch fails, would remove about 1,300 of the 3,400 instructions, by estimate.
- A lone command pays for two polls, which are 1,300 instructions, and each command of a block goes through all of `dispatch`.
- A command that needs the time, as `SET ... EX` and a script do, is still compiled twice, into owned steps.
- The slow log still notes every request's first keys when it starts. To do that only for slow ones, each part that can answer a request would have to give its keys back.
- While a node is shedding load, each `ASYNC` command is judged by itself, so there are no runs.
