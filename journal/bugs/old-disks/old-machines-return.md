# The leftovers of two moved nodes served an old state

Two nodes that moved together vouched for each other and left behind a majority that knew nothing of it, so a replica that has moved is now no witness, and believes only disks that are known to be current.

**How it showed.** In `tools/defects/old_machines_return.py`, two of three nodes move to other machines and commit 200 keys. Their old directories are then started on the old machines, which have not rebooted, while the third node is down. A read missed every key.

**The cause.** [Incarnations](../../decisions/old-disks.md#incarnations) fence an original because every majority that counts it includes a witness of its move. That fails if the witness is itself a copy: what it records never reaches its own original.

**Why the move must wait.** From the moment that they stop, the two old machines receive nothing. So they see just what they would after a plain restart with one node dead, and must serve, whatever happens elsewhere. The only safe designs are those in which nothing is committed elsewhere until someone has dealt with the old machines.

**The fix.** A replica's record names the cluster and the peer address at which it last took part. If it starts without evidence at another address in the same cluster, it is treated like [a disk that was rolled back](known-rollbacks.md) until it has claimed its new incarnation. Its answers count for nobody, and it counts only those of current disks.

- Nodes that move one at a time need no operator. The second one's original has witnessed the first one's move, and refuses the first one's original.
- Nodes that move together wait. `status` says to erase the files that were left behind, and then to run `trust-disk`. At first it left out the erasing if one of them had kept its address, which `tools/defects/old_machines_one_address.py` shows.
- A whole cluster that moves takes a new ID, and a node that only changes its address keeps its evidence, so neither waits.

**The tests.** `two_replicas_that_move_together_wait_for_an_operator_even_if_one_keeps_its_address` in [`copies.rs`](../../../core/replication/tests/group/copies.rs), with two beside it for the moves that must not wait, and the simulator's `the_originals_of_two_nodes_that_moved_together_miss_nothing`. The mutant is `moved_witness`.
The script used to demand that the two serve with no operator, which no safe design allows. It now follows the advice of `status` if there is any.

**The wrong guesses.** A command that retires the old directory helps only those who remember to run it. Making moved replicas ignore only each other would miss a pair of which one keeps its address.

**The cost.** A shard waits for `trust-disk` if one of its nodes moves while another has moved or rebooted and has yet to be verified. [A power cut after which one disk comes back at a new address](power-cut-new-address.md) is such a case. Each record has about 10 more bytes, and the format on disk changed.

**What was left.** Two nodes that [both keep their addresses](old-machines-same-address.md).
