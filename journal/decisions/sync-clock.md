# A vector clock of synced writes

**Conclusion.** Every write of a replica stores how far the node has heard each node's synced log go, directly or through others. A node that starts without evidence serves nothing if most nodes of some group have lost those writes.
That tells snapshots of different moments from a power cut, at any address, for about 0.1% of the CPU on three nodes. It holds at any size, but is incomplete for the files of earlier releases. [The manual](../../docs/internals/restarts.md#disks-from-different-moments) has the rules.

## The problem

[Seals](seals.md) are checked only when a whole cluster moves, since a power cut leaves none. So snapshots that were rolled back in place passed for a power cut. In `staggered_in_place`, a healthy cluster held 7,782 of 8,000 coins.

## Why the rule is enough

A transaction is torn if one shard has an entry whose cause, a committed entry of another shard, is gone. A majority had synced the cause before they acknowledged it, and each raised its count first.
Each frame on the way from those acknowledgements to the effect carried the counts, and the effect's write stored them. A group that restarts elects the best log of its voters, so the cause is gone only if all of that majority have lost it.
Every disk that has the effect therefore finds a majority that has lost writes. After a power cut no disk has lost a count that it announced, in whatever order the machines died.

A node judges only itself. So no clock is sent at a start, and a stray copy cannot stop a running cluster.

## Options

| option | verdict |
|---|---|
| Scan the logs for torn transactions, as `recover` does. | Argued. It costs a trade nothing and reads old files. But every power cut would wait for a scan of every log, and trimmed logs hide the answer. |
| Have each shard log the latest commit that it shares with each other shard. | Argued. It is exact at any size, but adds a row for each partner to most entries, and leaders would have to be elected and then kept from serving. It is the design to try if the full clock costs too much. |
| Store only what a node has heard directly. | Argued. A coordinator passes on a cause without writing, and a follower hears only its leader. |
| Put the clock in each envelope. | Argued. Envelopes may be lost, so each would need the whole clock. |
| **Put the rises at the end of each frame.** | Built. A link loses no frame, so a count that has risen takes two bytes. |
| Call each disk that has lost a write rolled back. | Argued. One old disk in a power cut would then stop its shards, which recover by themselves. |
| Wait until every group has answered. | [Tried](../bugs/old-disks/staggered-out-of-reach.md). A dead shard stopped all the others after a power cut. |
| Above 64 nodes, keep only the neighbours' counts. | Built, and [taken out](../bugs/old-disks/staggered-among-many.md). It missed every trade between two cells. |

## The cost

Three nodes had one core each on a busy machine, and ran `peak` at 3,000 trades a second, in turn. Three of the six runs were void because the generator fell behind, and the rest missed the read budget, so only the CPU figure says anything.

| build | µs of CPU a commit | p99, ms |
|---|---|---|
| before | 766, 735, 848 | 20.9, 50.7, 12.7 |
| with the clock | 736, 791, 861 | 27.3, 16.3, 10.4 |

That is within the noise. In a profile the clock's own functions had 0.11% of the samples, which leaves out raft-engine's time for one more record in each write.

The cost grows with the cluster. On three cores of a busy machine, 72 nodes made 1,500 trades from 30 clients, so that few trades shared a frame or a sync. Each build ran once.

| clock | µs of CPU a trade | bytes sent | bytes logged |
|---|---|---|---|
| neighbours only | 6,226 | 7,178 | 1,266 |
| every node | 8,060 | 11,681 | 12,813 |

At 400 nodes a sync so carried 7.6 KB of counts, and a frame up to about 1 KB. On 40 machines the links' part took 1.7% of the processor time at 1,500 trades a second each, and 0.9% at 7,500.
The same counts are now encoded more densely, so no rule has changed. The figures for 400 nodes are from unit tests.

| | before | now | among 400 nodes |
|---|---|---|---|
| a packet | two bytes for each count that has risen | every slot's rise, in as many bits as the largest of its 32 needs | from 800 bytes to 116, if each has risen by up to three |
| a sync | every ID and count | a byte or two for each rise since the counts were last written in full | from 7,600 bytes to under 800 |

The counts are written in full again once the rises' extra bytes would have paid for that. Both parts still take time for each member, in every packet and every sync.
One scalar time in place of the vector was argued. A node could not tell from it whether another had been idle or had lost writes.

## What it leaves

- **No node can tell** while the later disks cannot reach the earlier ones. A later node then has the same disk, and hears the same silence, as after a power cut that the others did not survive, in which case it must serve. It asks every 100 ms, or every 400 ms if hundreds are silent, so the two sides can serve together for about that long when they meet.
- **Earlier releases stored less.** Above 64 nodes, 0.2.0 kept only its neighbours' counts, and its links carry at most 256. To refuse all such files would stop a rolling upgrade in which each machine reboots.
- **A log of `fd0a86f8`** has only commit indexes, which lag a little, for the shards that it holds. A salvaged log is judged by those alone.
- A second reboot while a question is open asks about the counts as they are then. A node judges by the groups in its own map, which may be behind a move.
- Disks that know that they are old admit no loss to one that does not. Their shards wait for an operator already, who must be able to run `trust-disk` on a current node that has rebooted.

## How it was checked

The simulator's packets and disks carry the clock in every seed. No node refused in 1,800 seeds and 200 disasters, so those show only that it raises no false alarm. The scenarios in `staggered_disks.rs` make the refusals, and five of the seven fail when the rule that each is about is taken out.
Snapshots that `fd0a86f8` wrote in turn were refused on three and six nodes, and those from one moment served.

## What went wrong

- The [first look](seals.md#copies-of-a-whole-cluster) rejected a vector clock as costing every trade. It costs every frame and every sync, and each of those serves many trades.
- As first designed, any write stored the clock. A node that has moved saves its record before it asks, and would have overwritten the old counts with those of the others' new runs.
- `moved_original` failed once on overloaded cores: nothing was lost, but one shard did not serve while the leftover ran. It then held in 12 of 12 runs with the clock and 12 of 12 without. The [likely cause](../bugs/old-disks/original-of-planner.md) was found later, and has nothing to do with the clock.
