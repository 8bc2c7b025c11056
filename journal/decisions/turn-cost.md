# What an entry, a frame and a turn cost

**Tallyport has a Raft of its own, and a healthy group's messages take a short path through it.** Raft, frames and the turn cost a trade 24,000 instructions on three nodes, 22,000 in a busy fleet and 53,000 in a lightly loaded one.
They cost 59,000, 49,000 and 139,000 at first, and 35,000, 29,000 and 75,000 before [the short path](#the-short-path). **The aim was to halve those last three, and this takes off only 24 to 32%.** Misses of code fell by less than a fifth, and no gain has yet been shown in time.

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
It waits for an operator, which is an [open bug](../bugs/old-disks/sole-voter-in-change.md), and the test's operator trusts only a replica whose change has ended. Seed 44 shows it. The searches among clones passed on three further seeds.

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

## The short path

An entry still cost 13,000 instructions on its three replicas. Each message was an owned value that passed through two queues, and a follower had two whole visits for each entry.

| option | why or why not |
|---|---|
| Raft writes all its messages into a buffer that the worker lends | Each would still be copied into its frame, and every rare message would need a view. |
| **A [short path](../../core/replication/src/group/steady.rs) for four messages, which declines anything unusual** | It changes no term, role, leader or incarnation, so the rules for those stay in one place. Its few conditions each have a test and a mutant. |

- **Only an append of one entry in its sender's term is flat.** That is what a leader sends as it proposes. Probes and catching up went back to postcard, and are delivered in their order among the flat ones.
- **No acceptance waits in a queue.** A follower remembers which entries it owes an answer, and sends one when the last durable entry is of its leader's term, which shows by itself that the logs match.
- **A follower has no turn for an entry.** It writes and accepts it, and applies up to 64 KB together at its next tick. Any other message makes it apply first, or a restarted replica would never be told who votes.
- A follower copies small entries into shared buffers of 7 KB. Buffers of 8 KB cost 500 more for each trade, since jemalloc makes those one at a time.
- A round's messages no longer say how healthy their sender is, which took 90 instructions to work out.
- A frame whose sender goes by the same terms is checked in one test, and the wall clocks of all such frames are heard once. A record's head is decoded only where a field is used.

Each cell again has Raft and the replica, and then frames and the turn. Each row includes those above it, and its steps were not measured apart.

| | `small` | `fleet` | `sparse` |
|---|--:|--:|--:|
| before | 19,600; 15,600 | 8,700; 19,900 | 37,000; 37,600 |
| the short path, and one visit for a follower | 11,500; 16,400 | | 22,500; 39,600 |
| records opened once, one test of a stamp, and smaller inputs | 11,900; 15,100 | | 23,700; 33,700 |
| followers without turns, and waves as linked lists | 10,300; 13,700 | | 21,300; 31,500 |
| frames handed to the driver by themselves | 10,800; 13,100 | 5,900; 15,900 | 22,200; 30,800 |
| instruction-cache misses, before | 238; 274 | 213; 255 | 1,284; 1,250 |
| the same, after | 162; 268 | 163; 221 | 924; 1,163 |
| misses of data in 1 MB, before | 257; 60 | 144; 129 | 709; 325 |
| the same, after | 168; 70 | 110; 91 | 488; 309 |

The gauge's stand-ins also fell by 3,000 in `sparse`, since they move inputs and effects as a driver does. The fourth row includes a quicker check of steps, worth about 600, and two fewer messages in `small`, which were other work.
The allocator gave pages back by the real clock, which moved the total of `sparse` by up to 3,800 from run to run, and was 1,100 of the first row's. The script now turns that off.

The random faults of `faults_cost_only_time` now met the case of seed 44 at seed 17. **It was a mistake to let the test's operator trust such a replica after 10 seconds,** since that hid an open bug at every seed.
The operator is as strict as before again. Later changes had reshuffled the runs, so all 40 seeds pass with it. The bug is not fixed, and keeps its own expected failure.
With the laxer operator, 460 further seeds of the random faults had passed, which shows only that they meet no other stall. Among clones, 100,000 stories of each kind passed.

## What did not help

- **Huge pages for the program's code.** A cold turn runs about 200 KB from all over 37 MB, and a virtual machine pays for two walks at each miss of the TLB. Ten nodes took 200 trades a second each, and every other one had its code moved to memory that was advised to be huge.
  Their workers used 1.8% less processor time, and 0.6% less with the halves exchanged. That is within the noise, so it was not built. Nobody checked what size of pages either half really had.
- **Leaving every confirmation to the leader's round** would save most of a fleet's messages for acks, but costs a [round trip](follower-acks.md). Asking a follower for a local leader would send more messages than its shared round does [E]. Neither was built.
- **A smaller head for frames.** Only about 8 of its 68 bytes can go without a memory of what each link has been told, which a relayed frame does not have.
- **Ordering a replica's fields by heat.** By their sizes, the parts that a visit reads are 1,850 of a group's 2,224 bytes, so each part would have to be divided first. It was not done.

## Six nodes of two cores

Their ceiling should be 1.7 times that of three such nodes. **It is 1.5 times.** These are single runs on a noisy host, with 4,096 callers and the first two rows of the table above. Each figure but the first is for one trade.

| nodes, cores and workers | trades a second | syncs | entries | turns | messages | packets | workers' µs; of that, in the kernel |
|---|--:|--:|--:|--:|--:|--:|--:|
| 3, 2 and 1, which is the default | 55,000 | 0.052 | 0.16 | 0.073 | 8.4 | 1.5 | 57; 15.5 |
| 6, 2 and 1 | 84,000 | 0.047 | 0.22 | 0.099 | 14.0 | 2.65 | 74; 24.7 |
| 3, 2 and 2 | 52,000 | 0.058 | 0.15 | 0.241 | 11.9 | 1.7 | 85; 25 |
| 6, 2 and 2 | 57,000 | 0.066 | 0.25 | 0.387 | 18.6 | 3.7 | 159; 70 |

The one worker of each node is full, and the load is even to within 4% at a fixed rate. So the ratio is that of the workers' costs, which would have to be within 18% of each other and differ by 30%.
Half of the difference is the kernel's: a turn is as long, and has five peers to read and write in place of two. The other half goes with the messages. Among three nodes every coordinator has a replica of every shard, so it never asks for an ack, and among six it does so for half of them.
Entries and syncs are not the cause, and a second worker makes it worse.

## What stands in the way

1. **No function is large.** The largest of these parts opens requests and fetches their keys, with 4,600 instructions in `sparse`. A trade there has 36 messages in 27 frames. A frame takes about 250 instructions to open, seal and check, and a record about 200 to write and deliver.
2. **A cold turn runs each piece of code once,** so its misses follow the number of kinds of work, and not their length. That is why misses fell half as much as instructions.
3. **Raft is no longer where a fleet's time goes.** In a profile of 400 machines before the short path, no function of Raft's took over 0.12%. The heads were copies, the kernel and the transport.
4. On three nodes of four cores, a build with the first two rows committed 121,000 trades a second, and the build before it 120,000. That ceiling has not been explained.
5. Three nodes with 480 shards took 4,000 trades a second on a machine that was very busy. The workers used 422, 425 and 389 µs for each before all this, and 233, 398 and 385 after it, in turn. The first of those later runs was starved of cores and so had fuller turns. **So no gain in time has been shown.**
6. Among [more than three nodes](read-copies.md), a read whose leader is on its own node still makes a ReadIndex round. Those are 6 of the 36 messages in `sparse`.
