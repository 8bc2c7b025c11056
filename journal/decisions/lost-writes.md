# Telling a node of the writes that it has lost

**Conclusion.** A node that hears a count of its own which its disk lacks treats its unverified replicas as rolled back. That needs no new message, and no crash can trigger it. [The manual](../../docs/internals/restarts.md#writes-that-others-have-heard-of) has the rules.

## The problem

[Two old disks vouched for each other](../bugs/old-disks/heard-writes.md) although a third node had the proof in its [sync clock](sync-clock.md).

## Options

| option | verdict |
|---|---|
| A node with evidence asks too, and holds back. | Argued. A node outside the shard would stop itself and not the shard, and a stray copy could stop a running cluster. |
| Refuse only if two witnesses have both lost writes. | Argued. It needs a new answer, and takes silence about the second disk for evidence. |
| Every disk that has lost a write is rolled back. | Argued. Three nodes would no longer get over a power cut with one old disk. |
| The same, unless there are only three nodes and all have rebooted. | Built first, since the third node compares the disks itself. It [let two old disks serve](../bugs/old-disks/lost-write-still-witness.md). |
| **Such a disk is never a witness, and among three nodes it believes two that have rebooted.** | Built. One old disk ends its silence first, and the others follow. Of two, neither can be first. |

## What the first design missed

- **An old disk's own run counted.** Its silent replicas write their records, so the right disk, when put back, would have lacked those writes. Only writes of entries now get a count.
- **A refused disk still catches up in the map's group.** So where runs are recorded, the counts of a later run are left to the map to judge.
- **A new run's count hides the lost one.** A node may hear it from a third. It therefore keeps the count from before the leap, and tells that to its owner first.
- **The finding was always recorded.** Four snapshots from different moments then stayed down after the operator had accepted them, which `accepted_before_first_use` showed. It is now recorded only beside a current witness, and otherwise lasts for as long as some node tells of the write.
- **A loss never expired.** Whether [it had been made up for](../bugs/old-disks/healed-disk-called-old.md) was guessed from the last run, and is now kept for each replica.
- **Only nodes that held back could be accepted,** though [the others are those that have lost writes](../bugs/old-disks/accepted-copies-stay-down.md).

## The cost

A shard now waits for `trust-disk` if one disk is rolled back while another of its machines reboots, unless all three nodes of a cluster of three have rebooted. From five nodes up, that was so already for all but the most recent snapshots.
A disk that is found old in this way has had its run recorded, so in such a cluster the map then refuses the node's own disk, which keeps its files.

## What it leaves

Snapshots after which nobody else heard of a write [cannot be told](../bugs/old-disks/heard-writes.md#what-is-left). If three nodes of three reboot, and only one of two old disks is known to have lost writes, that passes for one old disk.

## Clones among fewer than five nodes

A review proposed to refuse small clusters by default, and to make their restarted replicas wait for every voter. That would end `old_machines_cloned`, and it was not adopted.
The leftovers in that script have the same disks, evidence and messages as two processes that restart beside a dead node, which [the fourth promise requires to serve](../bugs/old-disks/old-machines-same-address.md#what-is-left). A larger default changes nothing for a cluster of three. No count helps either, since the only node that has one is down.

## Suspicions that were weighed and not run

| suspicion | finding |
|---|---|
| The originals of two cloned voters of the map, with a third that was away, are a second majority. | They see what three voters see after a plain restart in a partition, when they must serve. |
| A machine is restored with its memory while its witness is away, or every node goes back to one moment. | These are the same as a pause, and as a power cut. |
| Nodes that a rebuild left out return as a majority, and reach no survivor. | [They share no message](../bugs/old-disks/two-majorities.md) with those that know. |
| `"healthy"` stays true after writes were set aside. | The field is defined by leaders and replicas alone. The verdict and `set_aside_files` report the loss. |
| A node that restarts forgets a `trust-disk`. | The command says that it cannot tell what was done, which is true. The wait that could follow [is fixed](../bugs/old-disks/word-forgotten-at-restart.md). |
| `status` misnames what a replica waits for. | One such case showed, and [is fixed](../bugs/old-disks/heard-writes.md). It still [does not know who votes](../bugs/cluster/no-replica-is-down.md), which its advice allows for. |
