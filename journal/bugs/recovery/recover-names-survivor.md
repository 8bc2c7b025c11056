# `recover` says that the survivor itself does not answer

**Fixed.** Just after a disk was replaced, `recover` on that node could ask for the node's own address to be named as lost.

**Who found it.** An independent model's attempt to break the fixes for old and sick disks.

**How it shows.** Among three nodes, one's disk is replaced. Seconds later the other two are lost, and the survivor restarts. `recover` says `no answer from` the node on which it runs, and goes on once that address is added to `--lost`. It did not happen 70 seconds after the replacement. The last release does the same.

**The cause.** The survivor's saved map still lists its predecessor at its address, and `lost_nodes` wants every silent member named.

The map that forgets the predecessor changes nothing of the survivor's own part, so it could wait ten seconds to be saved.

**The fix.** A node saves its map at once when that forgets a member. That costs each node one early save for each disk that is replaced.
At first it did so only when the set of replaced members changed. An independent model's test showed that this missed a node with no replicas, which the planner marks and forgets in one round.

While the replacement is under way, and until the node has saved the map that ends it, `recover` still asks for the address, and the runbook says why. The former disk may then have the only copy of a shard, so it should not be declared lost without the operator's word.

**What was tried first.** `lost_nodes` took a replaced member that held no replica for lost. The script still failed, since the saved map listed all of the predecessor's replicas as leaving.

**The tests.** `a_survivor_whose_disk_was_just_replaced_need_not_be_named_as_lost`, with the mutant `replaced_disk_is_saved`, `tools/defects/recover_names_survivor.py` and `tools/defects/recover_names_idle_survivor.py`.
