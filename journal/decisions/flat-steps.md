# Flat steps, and sessions that take a read at a time

**Conclusion.** A request's steps and its outputs each lie in one buffer, which is checked once and read in place. A session checks its connection's state once for each read of the socket, and a lone command is a run of one.
With `ASYNC`, the sessions' part of a trade and its five reads fell from about 46,000 instructions and 1,360 instruction-cache misses to 29,900 and 400, and then [to 20,900 and 210](#a-second-pass). The aim of 13,000 and 120 was missed.
A pipelined `GET` costs its session two fifths of what it did at first. With stock clients, sessions are now about a twentieth of a node's time, and the whole node costs 0.74 to 0.94 of what `b6749427` did, which misses the aims of 0.6 and 0.65. [A later pass](read-copies.md) has newer figures.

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

## A second pass

The changes were made together, and divided roughly by profiles. The figures are instructions for a trade and its five reads, in the `small` shape of `scripts/trade-cost`, with the library code that each part calls.

| change | before | after |
|---|--:|--:|
| A ticket names its call's place, a response is not moved, a run names no activity, and a command is found in a plain array | 11,400 | 7,200 |
| A keyword of `TXN` is found by comparing one number, a step's kind is known where it is written, and a slot's CRC takes eight bytes at a time | 7,300 | 5,600 |
| A busy connection keeps its output's buffer, which it used to shrink and grow again in most turns | 1,650 | 0 |
| Numbers are spelt without a call, and a hash's line breaks are written with the next head | 4,400 | 3,900 |
| A length is read together with the line break before it, and may have three digits | 2,600 | 2,200 |
| the rest | 2,550 | 2,000 |

In the `sparse` shape, where a turn has half a trade, 35,500 instructions and 1,830 misses became 25,500 and 1,150. A last response no longer asks for another poll, and a flush reviews only a connection that is in some rare state.

The next table is from `core/redis/examples/cost.rs`. It includes that program's answers, which take 40 to 1,500 instructions.

| instructions for a command | before | after | what did most |
|---|--:|--:|---|
| `GET`, 16 pipelined | 3,420 | 1,940 | Steps lie in one queue, an entry has 184 bytes and no allocation, and keys are hashed only if a later command must look them up. |
| `SET`, 16 pipelined | 3,530 | 2,030 | the same |
| `GET` alone | 5,620 | 4,220 | It takes the way of a run. That program still polls twice, which a node does not. |
| `TXN` of seven clauses, alone | 13,130 | 10,550 | the keywords and the steps |
| a block of four with an ID | 19,400 | 16,710 | A block's commands form a run too. |

Two more changes show only in the server, and were not counted by themselves.

- **The slow log** copies up to 512 bytes of a request's steps into a place that its ticket names. A slow request's note changes places with the log's oldest, and its keys are picked out only by `SLOWLOG GET`. On a fleet most trades pass the threshold, so picking them for each slow request would have gained nothing there.
- **A lifetime** that counts from now is compiled once, from a time that the table tells each session. If its command waits, the expiries in its steps are postponed. Compiling with no time at all was considered, but then every such step would be decoded and encoded again at its start.
  A queued command whose node no longer knows the time is now refused, where it used to keep its old expiry.

A lone command could have had a path of its own, and been put into the pipeline only when a second arrived. That would have written each rule of the pipeline twice, and was not built.

### What went wrong

- The test for a rare state left out a consumer that waits in `CHANGES ... BLOCK`, so it was never woken. Only a process test showed that.
- The slot's CRC fell only from 126 instructions to 118. A tag is six bytes long, and finding its braces takes as much as summing it. Keys without tags should gain more, but were not counted.
- Once a single poll went the way of a run, the test that compares the two could no longer see a stale write start. It now has a test of its own.
- The simulator took a watched block's time from the session's question, which is no longer asked. It now takes it from the first request after the `WATCH`.

### The whole node

These compare `b6749427` with a `timing` build that also had the grid, the new Raft and the shard's shorter path. Three nodes of one worker shared three cores with the generator, on a machine with a load of 90. Each run was a closed loop of three seconds, so the figures are rough.
The first two rows are `peak`, and the rest are from `scripts/shapes`. One further run of the third row, under `perf` and beside a build, cost 515.

| traffic | µs of CPU, old to new, in three turns | median ratio |
|---|---|--:|
| 256 plain connections | 290 to 229, 384 to 236, 235 to 210 | 0.79 |
| 512 callers with `--multiplex` | 274 to 208, 279 to 199, 277 to 255 | 0.76 |
| `MULTI` with long keys, JSON and random IDs | 254 to 250, 284 to 267, 354 to 266 | 0.94 |
| sets and expiries | 161 to 144, 167 to 125, 139 to 131 | 0.89 |
| eight shards of large hashes | 533 to 538, 754 to 595, 615 to 440 | 0.79 |
| pipelined `GET` | 3.4 to 1.9, 2.8 to 2.1, 2.6 to 2.2 | 0.74 |
| pipelined `SET` | 35 to 26, 39 to 30, 34 to 26 | 0.78 |
| pipelined `SET ... EX` | 49 to 87, 52 to 44, 51 to 37 | 0.85 |
| pipelined `MULTI` | 164 to 157, 171 to 138, 181 to 153 | 0.85 |

## Priorities and rates

A user's two settings are stored as words among its passwords, since users lie inside maps, backups and the steps of scripts, and a new field would have needed a migration of each.
A rate holds on each node by itself. A share of a cluster's rate would starve a job that uses one node, and counting across nodes would need messages. A user that has one takes no runs, so that the check is made in one place and costs nobody else anything.
Commands over the rate are refused and not delayed, since a delay would break the promise of an answer within three seconds. Each worker counts its users in plain memory, and adds that to the node's totals ten times a second.

## What stands in the way

- **With stock clients, the kernel and the log.** By `perf` on an earlier build, with plain connections, the kernel took 46% of the time, the log's thread 30% with its kernel time, and sessions 4%. A closed loop of few callers makes small turns, and each has its own syncs and wake-ups.
- A pipelined `MULTI` across shards is a transaction of its own, and costs as much as a trade. Only a pressed pipeline merges such blocks.
- The 20,900 instructions are flat. A trade's clauses take 3,400, and a run's loop 3,400, much of which moves a `Request` of 104 bytes. Writing a hash takes 2,800, parsing 2,200, and answering 2,000. The parser still fills a table of words, since every command's function takes one.
- A connection takes 2,800 bytes, over which the fields that a request touches are scattered, and has up to eight small buffers. It is prefetched whole, but its buffers are not. A worker with thousands of connections would gain by lending them its own. The gauge has no such shape, so this was not measured.
- A given time as in `EXPIREAT`, and scripts, still ask for the time, and are compiled twice.
- A block with an ID encodes its reply formats for its receipt and decodes them again for its reply, which takes 1,200 instructions.
- While a node is shedding load, each `ASYNC` command is judged by itself, so there are no runs.
