# Consensus and storage: which libraries, and what they replicate

**Conclusion.** Tallyport uses raft-engine for the log and RocksDB for the data. It used raft-rs for consensus, until [the cost of an entry](turn-cost.md) led to a Raft of its own with the same rules.
Raft replicates the rows that a leader changed, and not transactions, so followers evaluate nothing.

A shard's thread must never wait, a thread serves many Raft groups, and the whole core must replay from a seed. The number
that matters is trades a second per core, and every trade is paid for on three replicas.

The figures in the first two sections come from a study made before the first line of Tallyport, on a shared virtual machine
whose runs differed by up to 1.6 times (`a / b` is two runs). Trust their ratios. The later sections were measured on this code.

## Consensus: raft-rs

| | raft-rs 0.7 | openraft 0.10 |
|---|---|---|
| CPU for an idle group, each second | 15 / 10 µs | 272 to 315 µs |
| Memory for a replica | 3.5 KB | 75 KB |
| Runs without sockets, clocks or tasks | yes | no: 25 tasks a group |
| Upkeep | no release since 2023 | active |

Only raft-rs can sit in a pure core. Writing our own Raft was not tried: elections, the commit rule and joint quorums are not
Tallyport's idea, and years of use are worth more than a fit. The price is a crate that nobody releases, with these traps:

| trap | what we do |
|---|---|
| Its election timeout comes from an unseeded generator | we run the election timer |
| It panics on a heartbeat that commits past the end of the log | that is our proof of an [old disk](old-disks.md), and is caught first |
| It trusts every message | `wire.rs` checks each one; the wire carries our own types, not protobuf |
| `read_index` drops requests silently and asks every follower | our own round, below |
| A snapshot is one message | ours is pulled a chunk at a time, outside raft-rs |
| It needs entries at once when it applies or campaigns | we drive `Raft` without `RawNode`, and read old entries back in the background |
| A leader that applies its own removal panics later | it steps down in the same call |
| A late rejection can leave it probing below what matches | the probe is put back after each reply |

## Storage: raft-engine and RocksDB

raft-engine puts all of a node's groups in one log, so one fsync serves them all. In the study a synced write of one entry took
129 / 143 µs and of 256 entries 456 / 2,492 µs; a raw overwrite and `fdatasync` took 116 / 167 µs.

| | RocksDB | fjall 3.1 | lsm-tree 3.1 |
|---|---|---|---|
| CPU for a write, compaction included | 16.6 / 10.3 µs | 13.2 / 8.9 µs | 14.4 / 10.1 µs |
| Worst put at 50,000 a second | 2.5 / 16 ms | 274 / 395 ms | 229 / 297 ms |
| Snapshots that saw half a batch | 0 of 4.9 million | **1,452 of 6.2 million** | shares the suspect code |
| Deleting a range | exact, 40 µs | none | left a third of the keys |
| Its own journal can be turned off | yes | no | it has none |
| Clean build | 30 CPU-minutes, needs libclang | 1 CPU-minute | less |

RocksDB is the slowest to build and no cheaper to run. It was chosen because its snapshots are right and its stalls are short.
Neither library can be simulated inside, so both sit behind one contract, `core/model/src/disk.rs`, which fake disks also keep.

## Raft replicates rows, not transactions

This was argued, and the alternatives were not built.

| an entry holds | a follower must | cost |
|---|---|---|
| the request | evaluate it, so load its keys and keep the leader's intents and queues | three executions, three caches, and the code must be deterministic for ever |
| the protocol's effects: intent, decision, resolution | decode each one and keep the same tables as the leader | two more copies of that work, and a second snapshot format |
| **the rows that changed** | hand the bytes to the engine | a new leader starts with a cold cache |

Intents and transaction records are rows like any other. A follower gathers committed entries for 200 ms without decoding them, and
the engine's thread merges them, so an intent that came and went in that time never reaches RocksDB. A snapshot is just the rows.
Replication knows nothing of transactions, and the shard map's group uses it unchanged.

What it costs: an entry carries whole values, a new leader must store its log and load its open intents before it answers, and a
leader's bug is copied faithfully to every replica.

## What an entry and a read cost

| | messages | synced writes on each replica |
|---|---|---|
| an entry, with raft-rs's defaults (the study) | 8 | not measured |
| an entry, here | 4 | 1 |
| a confirmation round | 2 | 0 |

Followers serve nothing, so they learn of a commit from whatever is sent next, and nobody writes a commit index by itself. Heartbeats
go only to a follower with whom no append has been exchanged. A round asks only the follower that answered last, and everyone
after 10 ms. Tests in `core/replication/tests/group/scenarios.rs` hold these counts. A lease would need no message, but would make
safety rest on the rate of clocks; it was not built.

## Elections must end within two seconds

Time until a new leader can serve, in milliseconds of simulated time: the test rig, 5,000 seeds a cell, 2 ms for a message or a write.
In half of the runs one follower is behind. Ticks are 50 ms and fall at the same instant on all replicas, which makes ties likelier
than in life. Each cell gives the median, the 99th percentile and the worst, and then the runs that took over 2 s.

| after a lost election | leader killed | all restarted | leader killed, another restarted |
|---|---|---|---|
| wait the usual 700 to 1,200 ms | 828, 1,890, 3,204; **36** | 808, 1,152, 2,120; **5** | 1,140, 1,626, 2,920; **11** |
| two retries after 100 to 400 ms | 824, 1,208, 3,290; **5** | 160, 380, 1,264; 0 | 756, 1,846, 2,198; **17** |
| four, and pre-votes use up none | 824, 1,204, 1,808; 0 | 160, 380, 664; 0 | 756, 1,206, 1,820; 0 |
| **and a restarted replica goes last** | 824, 1,204, 1,808; 0 | 160, 380, 664; 0 | 802, 1,192, 1,304; 0 |

Two retries looked enough on 200 seeds. On 5,000 they were not: refused pre-votes used them up before the real tie came. The third
row had a fault of its own: a leader that crashed and restarted at once beat the others to the next election, 52 times in a minute.

## A wrong turn in catching up

A replica that is receiving a snapshot has no rows, but keeps its log and its vote, since the group may need it for a majority.
At first a leader offered a snapshot only after committing in its own term, which it could not do without that very replica.

The first fix let the empty replica accept entries. It passed the story that had failed, and was wrong: that replica's log could
become the best of the survivors' while it was unable to lead, and then nobody could be elected. Now it accepts nothing, a leader
offers whatever rows it has, and a follower that finds them too old tells the leader what is committed.
