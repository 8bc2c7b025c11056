# What an entry, a frame and a turn cost

**Tallyport has a Raft of its own, and does less for each record, frame and visit to a replica.**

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
| **Our own, with the same rules** | It is about 550 lines. Timers, heartbeats, ReadIndex, snapshots and flow control were ours already, as were five of the [workarounds](consensus-and-storage-libraries.md). |

The risk is that of new code for elections and commits. So the rules were kept as they were, down to the answers to stale messages, and the existing scenarios ran unchanged.
Sixteen of those failed at first, all for one reason: raft-rs keeps a `Progress` for the leader itself, and one check of membership had relied on it. Each rule now has a short test and a mutant, in `scripts/mutants.d/raft.toml`.

## Records, frames and visits

- Flat records are put in order by counting, as eight-byte places, and each view is built where it stays. Raft's records are a wave too, so the replicas that a turn needs are fetched from memory together, before any is used.
- An open frame is found in a table of 512 bytes, and not in a general hash map.
- A leader counts votes that it has worked out beforehand, and no longer searches the membership for each acceptance and each round.
- A ReadIndex round gives neither side's group a turn.
- All that belongs to successions, transfers, splits and recoveries is behind one test, so a follower's visit is little more than its Raft turn.
- **A cliff that nobody had measured:** once a member has rebooted, its group's appends and acceptances carry incarnations for good. Those went as postcard, and are now flat.
