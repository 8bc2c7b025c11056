# A replica that comes back with an old disk

**Conclusion.** A replica that restarts takes part only with evidence that its disk is current. The evidence is a file in memory that outlives the process, or else the answers of the other replicas.
Incarnation numbers fence the files that a move leaves behind. The price is that a reboot while another replica is down needs an operator, unless [it was planned](seals.md).
From five nodes up, [the shard map witnesses each node's runs](witnessed-runs.md) too.
The first design, which waited briefly and then went on, lost acknowledged writes.
The operator's `trust-disk` [fences the absent nodes and rebuilds the group](fencing.md). What is said below of its leaps in terms, and of forks, describes the design that this replaced.

Raft is safe only if no replica forgets. Suppose that A and C commit a trade while B is away, and C is then restored from last night's
copy. If C votes for B, the trade is gone. If C votes twice in one term, there are two leaders. And raft-rs panics on the first
heartbeat that commits past the end of its log, which takes down every group on the thread.

An empty disk is easy: a node's ID lives on its disk, so it is a new node, and joins each group as a learner that never votes before
it has a snapshot. An old disk still has its ID, and looks just like one that has only restarted.

## The first design, and how we knew that it was wrong

At `68ee86e` a restarted replica asked its peers, and went on without a missing one after 500 ms unless its files looked copied. A *seal*, which recorded inodes and
was renamed every 5 seconds, decided how they looked. Four experiments on real processes broke that.

| experiment | result |
|---|---|
| Move a node, and later boot its old machine across a partition. | Both sides acknowledged writes. 27 were lost, and 4 of 6 shards stayed down. |
| Start a snapshot of a node's volume across a partition. | The same. A snapshot keeps its inodes. |
| Restore one disk from a moment before, restart another node, pause the third. | A read missed 200 of 200 acknowledged keys. |
| The same, and go on writing. | The only node with those keys took itself for old and erased them. `status` said `HEALTHY`. |

The simulator had missed them because it told the node whether its files looked restored, and never put an unmarked copy behind a partition.

## Options

| option | verdict |
|---|---|
| Clamp the heartbeat's commit and carry on | Tried in an earlier study: no panic, and the follower catches up. But it votes as if it had forgotten nothing. |
| Treat every restart as a new member | Argued. Safe, but each restart copies all the data, and a whole cluster could never restart. |
| Always wait for every other replica | It was `--strict-recovery`. One dead and one restarted replica stop a shard that has a majority. |
| Believe any replica that says it leads | Argued. A deposed leader says so too, and together with a replica that forgot electing its successor it is a majority again. |
| Wait only if the files look copied | Built first, and removed by "Keep a restarted replica silent until it has evidence that its disk is current". Its short wait remains as `--prefer-availability`. |
| Hand the last mark to the peers at a clean stop | Argued, [below](#a-last-mark-handed-to-the-peers). |
| **Keep the last mark in memory outside the directory, and otherwise ask** | Built. |

## Evidence

After each sync of the log, and before its answers, the node writes that sync's number (its *mark*) to a file in `/dev/shm`. The file also has a random ID, and a replica
that has been found current writes that ID in its own record. The ID survives a start only if the file is of this boot, this node and this directory, and the disk is at
the file's mark or one beyond. So one comparison tells a replica whether it has evidence. A flag for the whole node was the first idea, but then one replica that waits
would cost all the others their evidence at the next restart.

| what a replica finds | what it does |
|---|---|
| Its record names the file's ID. | It takes part as soon as a majority is there. |
| A leader of its term or a later one saw it accept an entry that it lacks. | The disk is old. The node rejoins as a new one. Every heartbeat is checked in the same way, and the planner compares marks too. |
| Every other voter has answered, or a leader and a majority without it have, and [every voter that the leader names beside it](../bugs/old-disks/clone-among-five.md). | It claims a new incarnation from them, and takes part. |
| Someone is missing. | It waits, and `status` names `tallyport trust-disk` and its risk. |

A blank replica asks too, since a disk may be from before the replica ran. `status` is not `HEALTHY` until every voter has evidence again.

## Incarnations

Evidence alone does not stop the files that a move leaves behind, for they really are as their machine left them. So a replica without evidence claims a higher number.
Its witnesses record the number before they answer, and refuse messages and leader acks with a lower one. The claim is a second round, so a clone that reaches too few
replicas cannot shut out its original. It then [claims once more](../bugs/old-disks/commit-between-grants.md), to learn what the original did meanwhile. A replica that is refused loses its evidence and asks again, and so is found old only by the usual proof.

The plan was to keep one number for each node's *moves* in the shard map. It was argued and dropped. Two of three nodes that return at new addresses would wait for a map
that cannot commit without them. A clone with its original's address makes no move at all. And a peer would have to hold the new map durably before it answered, which is
the same round of questions again.

## A last mark handed to the peers

This would let a machine reboot while another node is dead. But suppose that A stops and tells B and C its mark. One copy of A starts with B, and another, or a rollback,
with C. Each peer confirms it truthfully, and there are two majorities. So only one peer may hold the mark. The file must be given up as well, or A restarts by the file
with C, is rolled back, and is confirmed by B. Then stopping all three nodes and starting two of them may wait, which today serves at once. That trades a common case
for a rarer one and adds a mechanism, so it was not built. The price is one `trust-disk` after such a reboot.

## A contradicted commit

If a leader's entry differs from one that a replica knows to be committed, it is the group that has lost something. That replica stops and records why. No shard map drops it,
no node's files are set aside or deleted while it is there, and `status` says `DIVERGED`. It takes a wrongly trusted disk, or two old ones, to get there.
The replica finds out even if it [was killed](../bugs/old-disks/killed-witness.md), or [returns too late to see the log](../bugs/old-disks/late-witness.md).

## Without a leader

With no leader nothing can be proved, so taking part has two conditions, which make an undetected old disk merely a slow follower.
It adopts the highest term that it heard of and casts no new vote in it. And until its own log is as good as every answer, it supports no
log, its own included, that is worse than the best. A witness that falls silent still counts, unless the operator has trusted the disk.
The replica has no evidence until it has caught up.

"Every other voter" means those on its own disk and those named by the witness with the best log, and a list counts only from a replica that
has applied all that it knows to be committed. Logging a change proves the one before it committed, so such a list is at most one change behind
that log. If that change is a promotion, it began a joint state, in which every commit also needs a majority of the listed voters. If it ends
the joint state, the newcomers are listed already. Waiting for learners too was argued and is needless, and a dead one would stop the group.

A disk that lists no voter but itself has nobody to ask, and the cluster may have grown since the copy. So it waits to be spoken to, [even if it really is alone](#a-cluster-of-one-node).

The entry is compared by term as well as index. An old log can be long enough and still hold an earlier leader's entries, which a
heartbeat would otherwise commit.

## A cluster of one node

Take an image of a cluster's only machine, grow the cluster to three, and boot the image where the others cannot reach it. Its disk, its flags and all that it hears are
the same as after an ordinary reboot of a cluster that never grew. Whatever it does in one case it does in the other, so no design both serves there and loses nothing here.

| option | verdict |
|---|---|
| Listen for 1.5 seconds and then serve, if `--join` names no other node. | Built first, and removed by "Make a cluster's only node wait after a reboot". The image acknowledges writes that are then wiped, and reads miss all that came after it. |
| Refuse to grow until the first node's `--join` names another. | Argued. It helps if only the data is restored, but an image of the machine has the old flags too. |
| Decide at `init` whether the cluster may ever grow. | Argued. It is safe and needs no operator, but adds a kind of cluster, and a wrong choice costs a backup and a restore. |
| **Wait, unless the operator says otherwise.** | Chosen. It is the rule for every other replica, so it removed a mechanism. |

A restart of the process still serves at once. An operator who knows that the cluster will not grow says so once, with `--prefer-availability`, and `init --nodes 1` tells them that.

## What a hostile reading found

A reader who had not written the design attacked it on real processes. Four attacks lost acknowledged writes that the documents called safe.

| attack | result | cause | change |
|---|---|---|---|
| Freeze a node of a cluster made by `--new-cluster`, replace it by a clone, and thaw it across a partition. | Both sides acknowledged writes, and 9 were lost. | The trust that `--new-cluster` gives lasted for the life of the process. | A replica that has been superseded is never trusted by a flag. |
| Move a shard's only voter while a second copy is being made, grow the cluster, and start the original alone. | 953 writes were lost. | The learner's answer counted as evidence, but a learner cannot refuse an original that is a majority by itself. | A sole voter without evidence always waits for an operator. Making it ask its learners even with evidence was argued, but a dead learner would then stop it, and a frozen original asks nobody. |
| Move and trust a node while a follower is away. Later start the original beside that follower. | Both sides acknowledged writes. | Followers do not speak to each other, so that one never learnt the new incarnation. | A replica that meets a new number announces it until every member has recorded it. At first only its owner did, which failed when the owner was frozen as the follower returned. Putting the numbers in every heartbeat was argued, and would cost something for ever. |
| Trust an old disk, write, and bring back the missing node. | 80 writes that were acknowledged *after* the trust vanished, and `status` said `HEALTHY`. | The group used a term again, so two entries had one position. | A trusted replica skips 2^16 to 2^17 terms. That replaced the leap that only `--new-cluster` made. |
| Trust one old copy twice, beside a different replica each time. | The second trust could draw the lower term, so the first history could prevail over the later one. | Neither side of the second trust knows anything of the first. | The term also grows with wall time, which is the only thing that can order the two. A wrong clock, or two trusts [within a few seconds](../bugs/old-disks/second-leap.md), leaves the order to chance. |

Two more attacks stopped shards. A node that was found old fell silent, so a rebooted replica of its shard waited for it, while it waited for that shard's majority. And snapshots of every
node, restored at their old addresses, proved each other old and all waited. An old node now keeps its replicas open until it is replaced. Those that were proved old still answered questions, [which proved unsafe](../bugs/old-disks/proved-old-witness.md).
That first let the original of a moved node keep its name while both ran, and in one run of four a peer sent it the requests for 4 of 12 shards. So the planner closes it if it hears from both.

Two limits remain, and both need `trust-disk`.

- **The original of a trusted disk must never run again.** If it is a sole voter, or meets only a replica that has been away since, then it sees exactly what it would see after a restart with one node dead,
  and must serve. So `status` and `trust-disk` state that condition.
- **The witness of a wrongly trusted disk stops only for what it knows to be committed.** Stopping for any entry that a trusted group overwrites was argued, but every leader that is killed under load
  has such entries, so a rightly trusted disk would raise the same alarm. Knowing would take a synced commit index before each reply, which is a second sync for every commit.

## What it costs

One `pwrite` to memory for each sync of the log, which takes 0.3 to 0.4 µs, and two bytes in each Raft message. With `scripts/bench peak --rate 8000` on six cores, in a build
without link-time optimisation, a commit took 479, 456 and 456 µs of CPU with the file, and 460 and 470 without (`NODE_FLAGS="--run-dir /proc/none"`).

On three real processes on a busy machine, every shard took writes 0.76 to 1.4 s after one node was restarted while another was dead, and 0.44 to 0.62 s after all three
started without evidence (five tries each). The real cost is the wait: a lost disk together with a reboot now needs an operator, as it did in 38 of 500 simulator seeds.

## Each rule has a test that fails without it

The simulator starts an earlier disk of any node in its place, at a new address, or on another machine with the same address, and parts it from its original. It judges
by the same checks as ever. `scripts/mutants NAME` takes a rule out.

| name | rule | seeds that fail without it |
|---|---|--:|
| `restored_waits` | time is not evidence | 35 of 200 |
| `evidence_mark` | evidence does not cover a disk that was rolled back | 2 of 200 |
| `evidence_replica` | nor a replica that was verified under other evidence | 35 of 200 |
| `evidence_unverified` | nor one that has only been waiting | 3 of 200 |
| `incarnation_fence` | an earlier incarnation is refused | 10 of 200 |
| `incarnation_recorded` | and still is after its witness restarts | 6 of 200 |

Those figures are for seeds that all use copies. [swarm-testing](swarm-testing.md) has them for the ordinary mix. The other rules need a race that is too narrow for a few hundred seeds,
and each has a story in [`copies.rs`](../../core/replication/tests/group/copies.rs), which `scripts/mutants.d` names.

## What went wrong

- A witness was held to the first log that it reported. But it reports what is in memory, and a crash can take some of that back, after
  which no log was good enough and the group had no leader for ever. Its shortest report is now the one that counts.
- The disk was vouched for when the silence ended, while the conditions above lived only in memory. See [bugs.md](../bugs/simulator/first-seeds.md).
- A suspect replica asked only the voters on its own disk, who may all have left. A leader's answer now names the present ones.
- `status` advised `trust-disk` at the address in the shard map. A node that has moved and waits cannot update the map, so that was its old address.
- A replica that may not campaign never forgot its last leader, and so never said that it was waiting. One seed of 2,000 left the shard map without a leader, and `status` without advice.
- Two replicas that restarted together each let the other campaign first, by the same number of ticks, and split the vote. That wait is now random.
- The simulated operator asked any node for `status`, and in one seed of 2,000 kept asking nodes that had yet to join.
