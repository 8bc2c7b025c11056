# The shard's data path

**Conclusion.** A leader runs a plain `Prepare`, `Decide`, `Resolve` or read from the record that it came in. Plain steps become *edits*, which an intent keeps, so its commit evaluates nothing.
In two rebuilds the shards' part of a trade fell from 80,100 instructions and 4,290 misses of the instruction cache to **31,100 and 1,140. The aim, 24,000 and 350, was missed.**
It is now about the same in a fleet: 32,200 and 900 in a busy one, and 32,600 and 1,890 in a lightly loaded one. With history on it is 37,600 and 1,530. [A later pass](read-copies.md) took about 1,000 more from it.
These are the counts of [`scripts/trade-cost`](../../scripts/trade-cost) on 2027-01-10. **No time was measured.** The commit protocol is unchanged, and the second rebuild changed no stored form.

## The problem

At first every request became an owned message, a job, a plan and a list of effects, whether or not anything could make it wait. That cost 42 µs a trade, where a prototype with no rare cases took 4.7.

The first rebuild left 45,600 instructions. Every key still had an overlay, an intent ran its steps twice, and each row's name was hashed, built and copied.
With 480 shards on three nodes it took **60,700**, because a shard then gets one or two requests in a turn, and all that a leader does for a turn, a batch or a tick is paid for each request.
Finding the next deadline alone took 7,700.

## The design

[ARCHITECTURE.md](../../ARCHITECTURE.md) describes the parts. These were the choices.

| question | chosen | rejected, and why |
|---|---|---|
| How does a request leave the short path? | By one exit, before it has written anything. It then becomes the job that it always was. | Parking half-done work, which would have been a second commit protocol. |
| What does evaluating make? | An [edit](../../core/shard/src/eval/plan/draft/edits.rs) beside each lock, if the steps are plain and do not look at their own writes. Guards and reads are still those of [`eval/basic.rs`](../../core/shard/src/eval/basic.rs), on the bare key. Other small requests run on overlays. | Keeping the overlay in the intent, which is wrong once another add or another field has committed. Making a job of every other request, which would be a cliff for `SET EX` or `SADD`. |
| Is a whole number a form of value? | No. Up to eight digits are read and spelt within one word. | A new form. The row and every reply hold text, and a trade reads more balances than it writes, so it would be spelt more often. This was reasoned, and not built. |
| Where is an uncontended lock? | In [light holds](../../core/shard/src/locks/light.rs), chained by the key's number inside the table of locks. A waiter or a crowd inflates them. | Inside the key, as in the prototype. The table could then not assert that a key's holds are all light or all inflated. |
| When is a receipt looked for? | [On the spot](../../core/shard/src/mvcc/cache/new_receipts.rs), through a closure that asks the engine without blocking. It gets no key in the cache. | While prefetching. The core would have had to prove that nothing was written between the look and the use. |
| How is an attempt found? | By [a few chains](../../core/shard/src/txn/records/index.rs), whose links tell the latest start behind them, over one queue of entries. A new attempt is ruled out by one comparison. | A hash table for each 67 ms, which a quiet shard allocated and grew for a handful of attempts. |
| How does a request from the leader's own node learn the time? | It is [held](../../core/shard/src/txn/held.rs) as bytes for one round, and then takes the short path. | A job or a reader for each, which was the fate of a third of all commits on three nodes with history on. |
| How often does a leader sweep? | Every 20 ms while anything waits, and otherwise every 100 ms or when a push or a resend is due. Such a [calm](../../core/shard/src/leader/timers.rs) leader also keeps its deadline, and the simulator checks what it keeps. | A heap of timers, which every part would have had to keep in step. |
| Whose is the memory for caches? | The [node's](../../core/shard/src/limits/shared_room.rs), in even parts for its leaders. | Even parts for its workers. On forty machines a node led four to seven shards, so a worker with none kept its part idle while two shards on another had half each. |

## What each change gained

The counts are for a trade and its reads. Other parts were being rebuilt at the same time.

| after | 18 shards: instructions and misses | 480 shards |
|---|--:|--:|
| Editing small hashes in place | 80,054 and 4,290 | |
| Running from the record, light locks, flat intents and records | 47,306 and 2,170 | |
| Forgetting old versions without touching their keys, and delivery kind by kind | 45,723 and 1,842 | 60,731 and 2,242 |
| Edits, rows written in place, the queue of records, and calm sweeps | 33,775 and 1,231 | 43,712 and 1,470 |
| The kept deadline, single reads with no plan, and a smaller undo log | 31,311 and 1,173 | |
| A copy of the code for each of the commonest steps | 30,463 and 1,177 | |

This table counts all that the shard's functions call. `trade-cost` divides the same run by source file, which gives the figures at the top. From the fifth row on, part of the prefetching is inlined into the node and is missed here.
Several changes were measured in one build, so these are the functions that each one touched, with 480 shards.

| change | before | after |
|---|--:|--:|
| Evaluating into edits | 7,989 | 4,536 |
| Committing an intent without running it again | 9,242 | 5,863 |
| of which, and of the anchor's commit: changing keys and writing their rows | 6,970 | 5,182 |
| Moving a packed hash's bytes once, and searching it once | 2,440 | 1,430 |
| Taking the batch | 3,420 | 1,756 |
| Ticks | 3,188 | 1,742 |
| Looking at the voters only when an answer waits for them | 1,046 | 337 |
| The deadline (kept, it takes about 80 with 18 shards, besides what is inlined) | 7,714 | 5,385 |

When every purchase takes from one counter, a purchase costs that counter's shard about 8,000 instructions to prepare, publish and resolve. Its lock is inflated, and its trees take about 1,200 of those.

History costs 6,500 more. It was not measured before it was encoded from borrowed parts. Asking the witnesses about a date once in a turn, and not for each record, took off 1,800 of it.

## Wrong guesses

- **Editing hashes in place gained nothing by itself.** The owned types around it still made their copies.
- **Short code does not stay in the cache.** While records of different kinds alternate, nearly every call loads its whole path again. Delivering by kind took off only a sixth of the misses.
- **A step without an overlay was expected to take 100 instructions, and takes over 400.** No line stands out. Bounds, capacities, options and overflow are each checked a few times.
- **Forgetting old versions with one `drain` cost more than popping them** (915 against 719), since they had to be dropped and were then gone through twice. Adds now have entries that need no dropping.
- **Testing each timer in turn, without an array, hardly helped the deadline.** The cost was in being asked 33 times for a trade.

## What is left

| part, with 18 shards | instructions | misses |
|---|--:|--:|
| Batches of reads | 5,850 | 100 |
| Changing keys and writing their rows, 4.4 a trade | 5,250 | 250 |
| Evaluating, and checking locks | 4,260 | 200 |
| Making, publishing and ending intents, with their holds | 4,100 | 120 |
| The anchor's record, receipt and replies | 3,400 | 280 |
| Prefetching | about 2,300 | 30 |
| Ticks and batches | 2,150 | 75 |

1. Write a batch's outputs straight into the frame. Each value is copied into the answers, from there into the outbox, and from there into the frame, and those copies are two fifths of the shard's misses of the second-level cache.
2. Let a light hold point to its intent, in place of copying 200 bytes of holder and request.
3. A key takes 160 bytes, in three lines, and a read of a string touches two. To reach 128, its metadata, heat and fields must each shrink. Its name is still hashed twice, once to prefetch it and once to find it.
4. A read that waits for an intent, and a job that wakes, still make a plan. So do requests of more than 4 KB or 255 steps, scripts, draws and `APPEND`.
5. **A cache does not survive an election.** A planned transfer warms its successor at 8,000 keys a second for each worker, which is too slow for a shard of half a million keys. Followers could follow the log as a transferee does, but that would triple the memory and the work. Nor do caches grow beyond three eighths of `--memory`.

## How it was tested

One test runs 40,000 random requests both as edits and on overlays, and compares their answers, locks, rows and old versions. Everything that is encoded by hand is compared with what serde writes.
Each new rule has a mutant in [`shard-at-once.toml`](../../scripts/mutants.d/shard-at-once.toml). Each was caught by its test, in a build that switched them on at run time. Most of the older mutants that were edited to fit code that had moved **were not run again**.
