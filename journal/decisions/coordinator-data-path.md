# The coordinator's data path

**Conclusion.** A simple read of one shard has a seat of 80 bytes in its turn's wave. Any other request has one call, whose steps stay in one buffer and are copied straight into records.
A trade and its five reads cost the coordinator 22,900 instructions and 410 misses of the instruction cache. The aim was 12,000 and 150, and the last section says what stands in the way.

## The problem

With admission, the coordinator took 25 µs of a trade's 170, where a prototype of the same protocol takes 1.5. It cloned every step for every message, hashed an ID for every reply and a key for every admission,
kept a tree of recent attempts, and polled each call after each reply and in each sweep.

## What each change gained

The figures are Callgrind's, from `scripts/trade-cost`, for each trade. They are the functions of `core/coordinator` and `coordinator_host.rs` with all that those call, which includes copying records into frames.
The first row has flat steps in its requests and converts them at the crate's edges, so it is somewhat dearer than `b6749427` was. Each row is one run, and the counts repeat.

| design | commit | instructions | misses |
|---|---|--:|--:|
| owned steps, calls, and promotion of batched reads | "Carry flat steps and outputs in requests, answers and messages" | 66,200 | 2,540 |
| flat parts and records, and one call for every request | "Rebuild the coordinator's data path on flat steps and records" | 33,400 | 1,290 |
| seats, gathered arrivals, and a short way for an idle window | "Give a simple read of one shard a seat in its wave, and no call" | 22,700 | 660 |
| the same, once the worker delivers a turn's records kind by kind | | 22,900 | 410 |

The changes within a row were not built apart, but the profiles tell some of them. In the third row, seats saved about 6,500 instructions. Asking each shard, and not the whole cluster, whether its commits are slow saved 1,400, and the window 900.
Gathering arrivals costs 160, and together with seats it took the misses of submitting and admitting from about 450 to 90.
The sorted deque for admission's queues is not measured, since nothing queues in that gauge.

## The design

- **Parts.** [Steps are grouped by shard](../../core/coordinator/src/parts.rs) in one buffer. A request for one shard keeps the buffer in which it came, and its outputs are copied once, from the frame to the answer.
- **An ID is its own index.** The clock can issue any later timestamp, so [one is chosen](../../core/coordinator/src/request_ids.rs) whose lowest bits name a free place in a table. A reply needs no hash, and no message has a new field.
- **Quiet calls.** For its first 100 ms, no timer can concern a call that has met nobody, so sweeps pass it over. Any notice, refusal, revocation or change of a leader ends that.
- **One way to confirm a leader.** Every first pass leaves with a [wave](../../core/coordinator/src/waves.rs), which asks one follower for each shard, and holds a reply until that has answered. Reads no longer have checks of their own.
- **Seats.** A [seated read](../../core/coordinator/src/coordinator/seats.rs) has one shard, so it has no partial outputs, and giving it a call is a few lines. A reply that comes by itself, as it does for a key that is not in memory, needs no call either.
- **Hot keys** are looked up only in the [slots that have one](../../core/coordinator/src/key_hints.rs). Some key is nearly always hot, so asking whether any is would save nothing.
- **Recent attempts** are appended to a log, which only a participant's question sorts into the tree.

There is still one commit protocol. A write's start, its last vote and its decision each run the same `poll` as a sweep does, whose rare branches are out of line.

## What failed, and wrong guesses

- **One call for every request** was the simplest design, and ended promotion altogether. I expected 1,200 instructions for a read, and it took about 3,500. No line of it was dear: a call is built, moved, admitted, polled, listed and dropped, at 50 to 300 instructions each.
- **The call's index in the ID's incarnation** would need no table. But a position in the feed is told from another of the same timestamp by the sum of an attempt's start and its incarnation, so two of one coordinator's attempts could collide. Recoveries also take one incarnation for one coordinator. It was not built.
- **A wave as the timer of writes** was not built. Counting each write out of its wave would cost what passing it over in a sweep does, and all sweeps together take 44 instructions a trade.
- **Gathered arrivals first took their time from the moment they were started.** A node that stood still in between would have given an abandoned write a fresh deadline. This was found by reading, before it landed, and each arrival now keeps its time.
- **A page of `SCAN` that ended by time alone** changed what a small cluster returns after a stall, which six of 300 seeds noticed. It now also needs to have crossed 64 shards.

## What is left

The profile is flat. These are its functions, roughly grouped, for each trade, in a gauge whose turns have only two reads for each shard. Fuller turns make the rows for batches smaller. The misses are those of the third design above.

| work | instructions | misses |
|---|--:|--:|
| taking replies to 3.4 batches, and answering 4.4 seats | 3,100 | 90 |
| sending those batches: encoding 800, routes and followers 900 | 2,600 | 30 |
| the write's `poll`, with encoding a Decide and two Prepares (850) | 2,700 | 120 |
| making and dropping 1.5 calls, with their allocations | 2,500 | 90 |
| admission: windows 1,100, admitting calls 900, replies 500 | 2,500 | 60 |
| grouping steps by shard | 1,900 | 40 |
| dispatching replies, and following calls | 2,100 | 130 |
| copying records into frames | 1,700 | 10 |
| handing answers to the worker | 900 | 30 |
| the half of an `MGET` in each trade, beyond the rows above | 1,300 | 40 |
| choosing and taking seats | 1,400 | 20 |

In order of what they should gain:

1. **One queue for each worker, in front of the coordinator.** At the ceiling many reads queue, and a read that queues still needs a call, which I estimate at four times the cost of a seat. The queue should hold requests unopened, in the place of `CoordinatorHost::arrivals`, and let them out by one permit for count and bytes.
   `Admission::try_acquire` and `note_replies` are then all that a shard's share needs, and already take counts. `CallAdmission::permits` becomes a bit in each part, and the lines for hot keys keep their calls. That removes most of the row for admission too.
2. **Shorten a write's code.** Each path is now fetched about once in a turn, so the misses that are left are the size of the code, about 100 KB. `Write::poll` is the largest, with 50. A call is also still about 400 bytes and a write 500 more, where the prototype's call has 128.
3. **Write records straight into frames,** with one check of capacity for a record's fixed fields. A record is now encoded field by field, at about 200 instructions, and is then copied.
4. **Let the session group a write's steps.** It knows each step's slot and summary as it writes them. `Parts::group` works both out again.
5. **Answer into the session's buffer.** An answer is now an allocation, and passes through two lists of effects.
6. **Make each member of a batch carry its pass.** That would end `ToShard::Read`, which is left for reads that are not simple, later passes and resends. It saves no time.
