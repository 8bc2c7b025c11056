# Fencing the absent before a wait ends

**Conclusion.** `trust-disk` is a recovery. Every survivor first fences the members that do not answer, and the groups that wait are then rebuilt from their best logs.
A new group for the shard map begins a history with a random name, and two histories never merge. The price is that a node which was absent returns as a new one, and is copied afresh.

## The problem

A trusted replica used to go on by itself, as if its witnesses had answered. The absent voters knew nothing of that, so the cluster had to cope when they came back with another past.
It leapt in terms by the wall clock, found the leaps in logs as *forks*, sent them with snapshots and reports, copied overwritten entries to text files, and merged shard maps and tables of users.

We knew that this was wrong from the bugs. About 55 of the journal's 381 involve a trusted disk, most were found in the fix for the one before, and three could not be fixed at all:
[two majorities](../bugs/old-disks/two-majorities.md), [the second leap](../bugs/old-disks/second-leap.md) and [one copy trusted twice](../bugs/old-disks/trusted-twice.md).
`recover` had none of those, because it fences first.

## What ends a wait

| option | verdict |
|---|---|
| Delete the command, and use `recover` | Argued. `recover` takes no account of which disks the operator knows to be current, so it cannot promise to lose nothing. It also stops the change feed, and the absent node could never rejoin by itself. Every runbook would have to change. |
| Make `trust-disk` call `recover` with the silent nodes as lost | Argued. With `--prefer-availability`, the first node up after a power cut would declare the other two lost. |
| Fence and rebuild in one edit of the map, as `recover` does | Built as the mutant `trust_fences_first`. A survivor that has yet to get the edit makes a majority with a node that was only cut off, while the source serves alone. |
| **Go ahead only with a trusted majority of every group, and have every survivor fence first** | Chosen. |

The word is for one node, and stands in memory until that node's replicas take part. So the old procedure, which is to run the command on each node that waits, still works, and both flags merely give the word at the start.

The fence cannot be an edit by the map's group, which usually has no leader. Each survivor marks the absent members in its own copy of the map, saves that, and keeps the mark in every later map.
We considered founding the map's new group first. But then a survivor that is cut off from the founder goes on editing the old map with the absent node, and those edits are lost when the link mends.
An attempt that stops after the fence costs only what the loss of the absent node's disk would.

## Keeping the other survivors

`recover` kept one replica, and copied it to the others. Now the target keeps every sound survivor, and the source adds them back as any leader would, by its log.
A forced change straight to several voters was argued. Each would have to obey the map under its own evidence, which the stored instruction has no room for, and none could be verified without a leader.
The source is the only voter for a moment. After `trust-disk` it serves nothing until it has a second, since a write on one disk would be a new way to lose data.

## What a returning disk holds

The plan records where each source's log ended, as a *cut* in the map. That is all that is left of forks, and it is written in one place and read in two.

- A fenced node moves its whole directory to the quarantine, which already compared files with forks before deleting them. It rejoins as a new node. Exiting, as a node that `recover` has declared lost does, would have been less code, but every rightly trusted disk would then leave work for an operator.
- A member whose replica is beyond a cut stops that replica as diverged. It heeds no message of a rebuilt group until its own map has the cut, so nothing is overwritten first.

## Names

Only a new group for the map begins a history. While the group lasts, it orders the recoveries itself and its fences name nodes. The name is 64 random bits, and a map lists the last 64.
An envelope carries one, which is one byte in a cluster that has never been recovered.

We considered a new cluster ID. Links refuse another ID, so a lost node could never be told to stop, and every survivor would have to restart. Cursors, backups and a disk's record of where it ran are bound to the ID too.

A rebuild's term also has 46 random bits, so that two rebuilds from one copy give no two entries the same position. A cursor of the change feed relies on that. Its lowest bit says whether the rebuild was vouched for, and the next whether [a copy was trusted](../bugs/old-disks/killed-and-rebooted.md#after-fencing), since the stored instruction has no field to spare.

## Users

The merge brought back a deletion that only the absent node knew of, though only once that node had returned. Without it, the deleted user would be back for good, and two scripts showed that at once.
Handing the table over before a fenced node gives up its files would be the merge again. So if disks that are known to be old cannot vouch for the users, everyone but the operator is switched off. That is stricter than the merge, and both scripts hold unchanged.

## What went wrong

The simulator found the first three in its first 900 seeds.

- **A group that had been rebuilt once was never rebuilt again** while the instruction was still in the map. With the survivors in the target, the target's size no longer showed that the source had obeyed. Its log's term does.
- **A trust hid a loss.** `recover` was interrupted, the source rebooted, and `--prefer-availability` rebuilt it again as vouched for, so the feed never stopped. A rebuild now inherits the doubt of one that is unfinished.
- **A node that had just joined was forgotten.** Only it had saved the map that named it. A member that is greeted by a node with a newer map now asks for that map.
- The planner withdrew the instruction after three seconds, and with it the rule that the source must not serve alone.
- One seed of 2,500 lost an anchor two seconds after a trust, and a key stayed locked. While a group is being rebuilt no shard takes a coordinator's word, which is needless if nothing was lost.
- One disaster of 2,000 stopped a learner as diverged. A leader had outlasted its majority, and had filled the learner after the logs were read. A recovery now waits for such a leader to step down.
- The command could say that no replica was waiting after it had fenced a node, in two of five runs in which the absent node returned about four seconds in. That answer comes only from a node that has forgotten the command, probably because its disk was proved old and it restarted. Printing the answer's list of fenced nodes would not help, since it is empty. The command remembers that it saw progress, and warns of what may have happened.
- One seed of 2,000 had an old copy found the map's new group, and then wiped it while it was the only voter. The founder is now a node with a sound disk, if there is one. The loss of the founder's disk in that first second or two still needs `recover`, which then loses nothing. `the_new_group_for_the_map_outlives_its_founder_from_the_start` is the expected failure.
