# The simulated operator lost a second disk

This was a fault of the simulator. In seed 240 of `560ac33f`, a shard never had a leader again.

**The cause.** The operator trusted a disk that had moved, which fenced an absent node, and that node's disk was erased. A partition then kept its replacement out of the shard's group.
When the calm came, the operator wiped the trusted disk and kept the stale files that it had left behind. So the shard had one current disk of three, and rightly refused work. No answer was wrong.

**The fix.** While the shard map lists a fenced node and the copy's node in one group, the operator wipes the files that were left behind and not the trusted copy, as the runbook says.
At any other time it still wipes either, and the limits on recovery are unchanged.
