# A newcomer whose admission a recovery had lost was told that its disk was old

A recovery could begin from a copy of the map that lacked a new node, which then stopped with `OldDisk`, so such a node now asks to join again if it has no replica.

**How it showed.** Seed 1732 broke `Durable` at the commit `29046a01`: "m1, with a good disk: OldDisk(None)". No data was lost, since the node had none.

**The cause.** A lone node admitted a newcomer and rebooted a second later. A change that moves no replica is saved in a node's copy of the map only within ten seconds, and a recovery founds the map's group anew from those copies. A newcomer that can be reached shows its newer map first, but this one was cut off, so the trusted disk went on without it and did not even fence it. When the newcomer saw that map, it took its own absence for proof that its disk had been replaced.

**The fix.** Absence from a later history proves no such thing. A node that has no replica, in its map or on its disk, [asks that history's planner to admit it](../../../core/placement/src/agent/maps.rs), and keeps its name. The [fence between histories](../../../core/node/src/fence.rs) lets that one request through, unless its sender is lost. The first try forgot the fence, and the node asked for ever.

**The test** is `a_newcomer_whose_admission_a_recovery_has_lost_joins_again`, which failed just as the seed did.

**Wrong guesses.** The new transport, the new Raft and the denser clock of synced writes were suspected first, and none of them has a part in it. Saving every admission at once would only narrow the gap, since the survivors of a recovery may never have heard of it.

**What is left.** A newcomer that already has a replica still stops as old. Its replica belongs to a history that was given up, and the nodes that share its group save that map at once, so it takes their loss at just that moment.
