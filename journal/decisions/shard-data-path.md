# The shard's data path

**Conclusion.** A leader now runs a plain `Prepare`, `Decide`, `Resolve` or batch of reads from the record that it came in, and makes a job only of a request that must wait.
The shards' part of a trade fell from 80,100 instructions and 4,290 misses of the instruction cache to **45,600 and 1,780. The aim, 25,000 and 300, was missed.**
These are the counts of [`scripts/trade-cost`](../../scripts/trade-cost) on 2027-01-10. **No time was measured, and no other shape of trade.** The commit protocol is unchanged. An intent has a new stored form, and the old one is still read.

## The problem

Every request became an owned message, a job, a plan and a list of effects, whether or not anything could make it wait. Every lock was a table with room for a line. A hash of four fields was copied for each change.
That cost 42 µs a trade, where a prototype with no rare cases took 4.7.

## The design

[ARCHITECTURE.md](../../ARCHITECTURE.md) describes the parts. These were the choices.

| question | chosen | rejected, and why |
|---|---|---|
| How does a request leave the short path? | By one exit, before it has written anything. It then becomes the job that it always was. | Parking half-done work, which would have been a second commit protocol. |
| Where is an operation's meaning? | In [`eval/basic.rs`](../../core/shard/src/eval/basic.rs), which both the draft and the plan call. The draft runs any other operation through the general code, a step at a time. | A second evaluator for common commands. Also leaving for every rare one, which would have made a cliff of `SET EX` or `SADD`. |
| Where is an uncontended lock? | In [light holds](../../core/shard/src/locks/light.rs), chained by the key's number inside the table of locks. A waiter or a crowd inflates them. | Inside the key, as in the prototype. The table could then not assert that a key's holds are all light or all inflated. |
| When is a receipt looked for? | [On the spot](../../core/shard/src/mvcc/cache/new_receipts.rs), through a closure that asks the engine without blocking. It gets no key in the cache. | While prefetching. The core would have had to prove that nothing was written between the look and the use. |
| What is a transaction's record? | The bytes that were logged, with an index that is built only when someone asks. | A decoded record. Nearly all are never read. |

## What each change gained

The counts are for a trade and its reads. Other parts were being rebuilt at the same time, so only the shards' own columns belong to this work.

| after | instructions | misses | whole trade |
|---|--:|--:|--:|
| Editing small hashes in place | 80,054 | 4,290 | 288,848 and 9,742 |
| Running from the record, light locks, flat intents and records (with flat steps and frames, which they need) | 47,306 | 2,170 | 241,442 and 7,919 |
| Forgetting old versions without touching their keys, and smaller changes | 45,654 | 2,121 | 203,666 and 6,396 |
| The node's delivering a turn's records kind by kind | 45,552 | 1,775 | 179,109 and 4,173 |

## Wrong guesses

- **Editing hashes in place gained nothing by itself** (the whole trade took 289,800 and 9,620 before it). The owned types around it still made their copies.
- **Short code does not stay in the cache.** Resolving touches about 19 KB of code and deciding about 38 KB, against a cache of 32 KB. While records of different kinds alternate, nearly every call loads its whole path again.
- **Delivering by kind did not halve the misses.** It took off a sixth. The likely reason is that the gauge's turns are small: a prefetch covers 15 records, which is about three of each kind.
- Hand-encoding heads, not parsing a difference twice and a faster parse of integers gained about 1,100 instructions together. What is left is spread thinly.

## What is left

This profile is from before the delivery by kind, which changed only the misses.

| part | instructions | misses |
|---|--:|--:|
| Committing intents, 1.62 a trade | 8,517 | 489 |
| Evaluating drafts, 2.63 a trade | 7,966 | 411 |
| `receive_ref` itself, with batches of reads and most of a prepare inlined | 5,827 | 202 |
| The anchor's commit | 5,450 | 331 |
| Prefetching | 2,988 | 39 |
| Finding and copying what reads return | 1,945 | |
| The tick | 1,530 | |
| Reads that leave their batch, wake, or come singly | 1,508 | |
| Taking the batch of rows | 1,429 | 68 |
| Logging intents | 1,279 | |
| Finding unused keys, counting hot keys, and the log of activities | 1,877 | |
| The next deadline, and the report | 1,179 | |

Across those parts, `memcpy` takes 2,087 instructions in 52 calls, `Changes::push` 1,352 for 15 rows, encoding the heads of records and intents 832, hashing each name a second time 720, `Blob::new` 679, and parsing integers 677.

## The plan

1. Measure real time, `drop`, and trades of other shapes. Count how many records a real turn holds at `peak`, since that decides how much the misses matter.
2. Bring the path of a `Decide` under 32 KB, by moving its rare branches out of line. Until then, delivery by kind cannot help it.
3. Pass each key's hash or number from the prefetch to the draft.
4. Make a whole number a form of value, so that a balance is neither parsed nor printed until it is logged.
5. Write rows straight into `Changes`, with no copy of name or value, and encode the heads of records and intents by hand.
6. Put the rare state of `LockRequest` (128 bytes), `Intent` and `Key` behind one pointer each, so that a key takes one or two lines.
7. Keep the next deadline instead of finding it, and keep the median key of the report between reports.
8. Give the draft to single reads, to reads that were parked, and to jobs that wake. They all still make a plan.
9. Narrow the exits. Each of these still costs what it did before this work, and the attempt besides:
   - every write on a shard that has any reservation, or a pin in the making;
   - a `Decide` that needs a round of its own, because history is on or a key expires;
   - more than 4 KB or 255 steps, scripts, draws and `APPEND`;
   - an ordered collection that is only partly loaded.

## How it was tested

Each new rule has a mutant in [`shard-at-once.toml`](../../scripts/mutants.d/shard-at-once.toml). All 37 were caught, in one build that switched them on at run time, and not by `scripts/mutants`.
About 20 older mutants were edited to fit code that had moved. They apply, but **were not run again**.
