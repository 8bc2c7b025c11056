# What an entry, a frame and a turn cost

**Tallyport has a Raft of its own, and does less for each record, frame and visit to a replica.** Raft, frames and the turn now cost a trade 35,000 instructions on three nodes, where they cost 59,000.
In a busy fleet they cost 29,000 for 49,000, and in a lightly loaded one 75,000 for 139,000. **The aim was 28,000 on three nodes, and this misses it.** Misses of data fell much less than instructions did.

## The problem

All that is neither shard, coordinator nor session took 59,000 of a trade's 169,000 instructions on three nodes. The prototype spends a few thousand there.
Forty machines spent four times as long on a trade as one machine did, and the guess was that this part grows in a fleet.

## Three shapes

`scripts/trade-cost` now runs three clusters, and divides each count among the core's parts by source file. Library code is charged to its callers.

| shape | workers | shards | for each trade: turns | messages | entries |
|---|--:|--:|--:|--:|--:|
| `small`: three nodes at their ceiling | 3 | 18 | 0.25 | 18 | 1.3 |
| `fleet`: like 40 machines at 10,000 trades a second each | 108 | 216 | 0.25 | 21.5 | 0.5 |
| `sparse`: the same at 1,500 a second each | 108 | 216 | 2 | 37 | 2 |

- **The guess was wrong for a busy fleet.** It took 155,000 instructions, which is fewer than three nodes. A worker that leads two shards makes full entries, and that more than pays for its nearly empty frames.
  So the 365 µs of 40 machines are not a longer path. A profile there showed slow hosts and cold memory, and the script now counts misses in the data caches too.
- **It was right for a lightly loaded one.** That took 269,000, and over half of it was Raft, frames and the turn.
- Only 30,000 players can be endowed in the time, so the large shapes pass over players who are in a trade. Otherwise a quarter of all reads would meet an intent, which in a real fleet almost none does.
- Their warm-up is a burst in each of three seconds, since three whole seconds of a fleet's load would take minutes.

## Raft of our own

An entry cost about 25,000 instructions on its three replicas. It was converted to protobuf's types and back on each, was copied through a second buffer of unstable entries, and met hash maps of progress.
Each write also built the replica's whole record, only to save the commit index.

| option | why or why not |
|---|---|
| A fast path for appends beside raft-rs | It would have to keep raft-rs's log and progress in step, so every rule would exist twice. |
| raft-rs for elections alone | Its elections read its own log and its own tracker of members. |
| **Our own, with the same rules** | It is about 730 lines. Timers, heartbeats, ReadIndex, snapshots and flow control were ours already, as were the [workarounds](consensus-and-storage-libraries.md). |

The risk is that of new code for elections and commits. So the rules were kept as they were, down to the answers to stale messages, and the existing scenarios ran unchanged.
Sixteen of those failed at first, all for one reason: raft-rs keeps a `Progress` for the leader itself, and one check of membership had relied on it. Each rule now has a short test and a mutant, in `scripts/mutants.d/raft.toml`.

`faults_cost_only_time` was also run on 700 seeds beyond its own 40, with each Raft. Three failed with each, and all six alike: a replica reboots during a joint change that makes it the only voter.
It rightly waits for an operator, but the test's operator trusts only a replica whose change has ended. Seed 44 shows it. The searches among clones passed on three further seeds.

## Records, frames and visits

- Flat records are put in order by counting, as eight-byte places, and each view is built where it stays. Raft's records are a wave too, so the replicas that a turn needs are fetched from memory together, before any is used.
- An open frame is found in a table of 512 bytes, and not in a general hash map.
- A leader counts votes that it has worked out beforehand, and no longer searches the membership for each acceptance and each round.
- A flat record knows its size, so its buffer's capacity is checked once and not for each field. That takes one `unsafe` call.
- A follower sends one acceptance for all the appends that one sync saves. The gauge's disk syncs in every turn, so it cannot show that gain.
- A ReadIndex round gives neither side's group a turn.
- All that belongs to successions, transfers, splits and recoveries is behind one test, so a follower's visit is little more than its Raft turn.
- **A cliff that nobody had measured:** once a member has rebooted, its group's appends and acceptances carry incarnations for good. Those went as postcard, and are now flat.

## Figures

Each cell has the instructions for a trade in Raft and the replica, and then in frames and the turn. Each row includes those above it.

| | `small` | `fleet` | `sparse` |
|---|--:|--:|--:|
| before | 35,200; 24,000 | 15,400; 33,700 | 66,300; 72,800 |
| our own Raft, and writes without a record | 21,500; 23,200 | 10,100; 32,800 | 42,200; 71,400 |
| waves by counting, the table of frames, counted votes and short visits | 20,000; 16,900 | 8,800; 26,400 | 38,700; 60,300 |
| records of a known size, views without copies, and the [grid](grid.md) | 19,600; 14,400 | 8,600; 18,600 | 37,800; 36,500 |
| with the new shard and coordinator | 19,600; 15,600 | 8,700; 19,900 | 37,300; 37,600 |
| instruction-cache misses, before | 727; 385 | 477; 344 | 2,494; 1,857 |
| the same, after | 235; 273 | 209; 252 | 1,287; 1,247 |
| misses of data in 1 MB, with our own Raft alone | 260; 112 | 111; 275 | 649; 614 |
| the same, after | 255; 59 | 144; 130 | 710; 327 |

- The steps within a row were not measured apart. The grid took probes and relays out of the router, which had cost about 4,000 in `fleet` and 12,000 in `sparse`.
- Inlining moves work between the parts. About 1,000 of the third row's gain is now counted for the coordinator, into which the router was inlined.
- Callgrind does not play prefetches, so it counts the fetching of replicas and frames as a cost and never as a gain. That has not been timed on real machines.
- **A mistake:** an array of 32 empty views looked free, but the compiler copied all of its 6 KB for each wave. That cost `sparse` about 5,000 instructions and 300 misses of data, until the views went into a list that grows.
- The gauge's own stand-ins are 7,000 to 16,000 of each total. They copy frames as a link would, and free entries as the disk's threads would.

## What stands in the way

No function is left that takes over 3,500 instructions on three nodes. An entry still costs about 13,000 on its three replicas.

1. **Raft's messages are still owned values.** Each is moved through two queues and an enum of effects that is too large for registers, and an append allocates a list on both sides. Writing them straight into frames, and reading them in place, might save 5,000 on three nodes [E].
2. **A replica's state is in a dozen allocations,** which a lightly loaded fleet finds cold at every visit. Its queues of effects and unsent messages could be lent by the worker, and its terms and followers kept inline.
3. **Among [more than three nodes](read-copies.md), a read whose leader is on its own node makes a ReadIndex round.** In `sparse` those were 6 of a trade's 37 messages, and each wakes a replica.
4. A shard's replies are copied from its own buffer into frames, and a frame's head is still 68 bytes. One frame for each node, in place of each worker, was not tried. Among 400 nodes it would gain nothing.
