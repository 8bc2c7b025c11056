# The coordinator's data path

**Conclusion.** A simple read has a seat in its turn's wave, even if it has several shards. Any other request has one call, whose steps stay in one buffer. What a message needs of its shard is in one cache line and a half.
In a busy fleet, a trade and its five reads cost the coordinator 19,300 instructions, 306 misses of the instruction cache and 222 of a data cache of 1 MB. The aim was 12,000 and 150, and it was missed. The last section says what stands in the way. [A later pass](read-copies.md) removed the copies of an answer.

## The problem

With admission, the coordinator took 25 µs of a trade's 170, where a prototype of the same protocol takes 1.5. It cloned every step for every message, hashed an ID for every reply and a key for every admission,
kept a tree of recent attempts, and polled each call after each reply and in each sweep.

Once that was mended, 40 machines showed two further costs. Few requests of a turn share a shard there, so each one met a cold route and a cold window, which were spread over about eight cache lines.
And requests there take 100 to 300 ms. A read was given a call after 50 ms, and a call was polled in every sweep after 100 ms. `release_idle_permits`, which only sweeps call, was the coordinator's dearest function on those machines. No gauge showed that, since their requests take a few milliseconds.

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

### In a fleet

These are the coordinator's part as `scripts/trade-cost` now divides it, which leaves out copying into frames and takes in the routing of the shards' own messages.

| shape | build | instructions | misses: code | data, in 1 MB |
|---|---|--:|--:|--:|
| `small` | "Measure a trade in a fleet's shapes too, part by part" | 22,300 | 420 | not counted |
| | "Make a request cheap where few share a shard" | 20,000 | 384 | 172 |
| `fleet` | the first of those | 22,900 | 370 | 320 |
| | the second | 19,300 | 306 | 222 |

The changes between the two were built together, so what each gained by itself is not known. They were the compact routes and gates, windows that rest, seats for several shards, writes that reuse their buffers, one question for each follower's node, and fewer pings of anchors.
The last two took the fleet's messages from 21.5 a trade to 21.1. Its clients are routed, so nearly all of its reads have a local leader and ask no follower. What the longer quiet gains on real machines has not been measured.

## The design

- **Parts.** [Steps are grouped by shard](../../core/coordinator/src/parts.rs) in one buffer. A request for one shard keeps the buffer in which it came, and its outputs are copied once, from the frame to the answer.
- **An ID is its own index.** The clock can issue any later timestamp, so [one is chosen](../../core/coordinator/src/request_ids.rs) whose lowest bits name a free place in a table. A reply needs no hash, and no message has a new field.
- **Quiet calls.** Until its first message is overdue, at 500 ms, no timer can concern a call that has met nobody. So sweeps look at such calls only ten times a second, unless requests are waiting for their permits. Any notice, refusal, revocation or change of a leader ends that.
- **One way to confirm a leader.** Every first pass leaves with a [wave](../../core/coordinator/src/waves.rs), which asks one follower for each shard, and holds a reply until that has answered. One question to a node names all of its shards, and any worker there answers from the [table that they share](../../core/node/src/leader_acks.rs).
- **Seats.** A [seated read](../../core/coordinator/src/coordinator/seats.rs) is given a call when anything unusual happens to it. One of several shards keeps their outputs in a [spread](../../core/coordinator/src/waves/spread.rs), and takes them along. A reply that comes by itself, as it does for a key that is not in memory, needs no call if the read has one shard.
- **One line for a route.** A [route](../../core/coordinator/src/routes/route.rs) has 64 bytes, with its leader, its follower and its batch's place. What only faults need is in a second table. Epochs are numbered across all shards, so a wave keeps one for all of its reads.
- **Windows at rest.** A shard's [share](one-queue.md) has 32 bytes. While it is little used, a reply only compares the pressure with a number that the window has kept.
- **An anchor that owes an answer is not pinged** as the attempt starts, since that answer will show its majority. The rule for sending the Decide is unchanged. An attempt that locks hot keys still pings at once.
- **Hot keys** are looked up only in the [slots that have one](../../core/coordinator/src/key_hints.rs). Some key is nearly always hot, so asking whether any is would save nothing.
- **Recent attempts** are appended to a log, which only a participant's question sorts into the tree.

There is still one commit protocol. A write's start, its last vote and its decision each run the same `poll` as a sweep does, whose rare branches are out of line.

## What failed, and wrong guesses

- **One call for every request** was the simplest design, and ended promotion altogether. I expected 1,200 instructions for a read, and it took about 3,500. No line of it was dear: a call is built, moved, admitted, polled, listed and dropped, at 50 to 300 instructions each.
- **The call's index in the ID's incarnation** would need no table. But a position in the feed is told from another of the same timestamp by the sum of an attempt's start and its incarnation, so two of one coordinator's attempts could collide. Recoveries also take one incarnation for one coordinator. It was not built.
- **A wave as the timer of writes** was not built. Counting each write out of its wave would cost what passing it over in a sweep does, and all sweeps together take 44 instructions a trade.
- **Gathered arrivals first took their time from the moment they were started.** A node that stood still in between would have given an abandoned write a fresh deadline. This was found by reading, before it landed, and each arrival now keeps its time.
- **I expected the compact tables and the seats for several shards to reach 14,000.** They reached 19,300. An `MGET` in a seat still costs about 2,000, and staging the prefetch of a reply's write costs 400 more than it did.
- **Transitions in place of `Write::poll`** were not built. Its checks before a phase take about 25 instructions, and the rest is encoding and routes, which any transition would need too.
- **Asking a follower for a leader on the coordinator's own node** pays [only among three nodes](read-copies.md).
- **A page of `SCAN` that ended by time alone** changed what a small cluster returns after a stall, which six of 300 seeds noticed. It now also needs to have crossed 64 shards.

## What is left

The profile is flat. These are its functions, roughly grouped, for each trade in the `fleet` shape.

| work | instructions | data misses |
|---|--:|--:|
| taking replies to 3.8 batches, and answering five seats | 3,800 | 57 |
| sending those batches, of which about half is encoding, and asking followers | 2,750 | 26 |
| the write's `poll`, with encoding a Decide and two Prepares | 2,250 | 26 |
| gathering arrivals, and taking seats | 1,800 | 16 |
| a write's replies, with its permits and its place among recent attempts | 1,200 | 27 |
| dispatching and prefetching replies | 1,150 | 15 |
| making, admitting, following and ending the write's call | 2,700 | 20 |
| grouping its steps by shard | 1,050 | 8 |
| routing the shards' own messages | 900 | 3 |
| handing answers to the worker | 600 | 12 |
| sweeps, and the rest | 1,100 | 12 |

In order of what they should gain:

1. **Encode a record straight into its frame.** It is now copied there.
2. **Let the session group a write's steps.** It knows each step's slot and summary as it writes them. `Parts::group` works both out again.
3. **Shorten a write.** A call is about 240 bytes and a write 500 more, where the prototype's call has 128. A write could have a seat as a read does, but then the commit protocol would be written twice.
4. **Keep a reply that awaits its ack in its seats.** It is now encoded again and read a second time, which matters only where clients are not routed.
5. **Make each member of a batch carry its pass.** That would end `ToShard::Read`, which is left for reads that are not simple, later passes and resends. It saves no time.
