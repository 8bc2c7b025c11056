# One fast clock deleted keys where nodes shared a machine

Clocks were told apart by their nodes' addresses, so two nodes on one machine could be a majority, and each machine now has one vote.

**Who found it.** An independent model's test of disks and clocks. The simulator had shown the case of [a node that has just stopped](../simulator/last-campaign.md#the-campaign-on-11d591bc).

**How it showed.** In `tools/defects/one_clock_two_nodes.py`, six nodes run on three machines. After a few single restarts, a clock that was a day fast for two seconds deleted 20 of 120 keys that had an hour to live.

**The cause.** A node keeps to as few as two witnesses, and its neighbour on the machine could be one of them.

**The fix.** [Nodes that share a clock](../../../core/node/src/wall_clocks/machines.rs) share one reading, and a neighbour is no witness at all. Nor does it tell a coordinator whether their machine has slept.
Two signs are used. The shard map gives the host, or the zone if all have one host. From cluster version 2, each answer also names its kernel by the boot ID, which shows containers with addresses of their own, and a node that took its address to another machine.
A sign that is the same for every node is ignored, or a cluster on one laptop could set no lifetime.

A leader used to wait for a second clock, which a majority always had. A majority on one machine may now have none, so after eight unanswered rounds it commits as a sole voter does.

**The tests** are the script, `two_nodes_on_one_machine_give_its_clock_one_vote`, `a_majority_on_one_machine_commits_with_no_second_clock` and `the_clock_of_a_node_that_has_just_stopped_has_no_vote`.
The last was an expected failure that made a second machine's clock wrong. It now really moves the node to the first one's machine.

**Options that were not built.** Always keeping four witnesses outvotes two nodes on a machine, but not the 25 of a test fleet. One vote for each zone would leave only two votes when a zone is lost. Going by the slowest clock lets one slow clock keep every key alive.

**What is left.** Containers with their own addresses are told apart only once the upgrade is finalized. Virtual machines count as machines, though their host may set all of their clocks.

**The cost.** While only one machine of several runs, commands that set or tell a lifetime get `UNAVAILABLE`, and its leaders pause for up to a second when the others fall silent. A new message, `TellOn`, is up to ten bytes longer than `Tell`.
