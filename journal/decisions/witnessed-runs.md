# Having the shard map witness each node's runs

**Conclusion.** From five nodes up, the map has five voters and records a random ID for each node's latest run. A restarted replica of a shard is in doubt until its node has swapped in a new ID.
That refuses two disks of one shard that were copied unseen while stopped, and nodes that were declared lost. The price is that a restart waits while the map has no majority, unless the shard's other voters all serve. [An attempt to lower it](../bugs/old-disks/restart-without-map.md) was undone.
[The manual](../../docs/internals/restarts.md) has the rules.

## The problem

[Evidence and incarnations](old-disks.md) ask only the replicas of one shard. Two of three that go back to snapshots, and reboot, see just what they would after a power cut, so they vouch for each other.
[The proof](../bugs/old-disks/old-machines-same-address.md#what-is-left) that nothing can help assumes that there is nobody else to ask. On the last release, with nodes to spare:

| script | what happened |
|---|---|
| `two_old_disks_of_nine` | A read missed acknowledged keys, although six other nodes had run throughout. |
| `two_clones_of_five` | The old machines of two clones served a state that lacked 200 of 200 keys. |
| `lost_nodes_start_again` | Two nodes that `recover` had declared lost served the old value. |

The planner did remember how far each disk had synced. But that was a race, since a replica took part before its node's first report was answered, and it was no help to a node that could not reach the planner.

## Options

| option | verdict |
|---|---|
| Make replicas wait until the planner has accepted the count of synced writes. | Argued. An old disk writes at each start, so a few restarts carry it past a count that is only a little ahead. The count is checked as well, since it catches snapshots of running nodes. |
| Keep the run in each member's entry in the map. | Argued. Each restart would make a version, and 128 restarts would send the whole map to every node that was quiet meanwhile. |
| **Keep it in a row of the map's group that is no part of the map.** | Built. A restart costs one small entry, two saves of the node's own record, and no message to any other node. |
| Keep three voters for the map below 16 nodes. | Argued. The map then shares its majority with a shard, and two old disks of that shard would witness themselves. |
| Require all five voters after a power cut. | Argued. One lost disk would then stop every shard, where it stops only its own. |

## The rules, and why

- **The record only adds refusals.** A recorded replica follows the earlier rules, so no fault in the map can make a shard less safe than it was. Only a [seal](seals.md) rests on the map's word.
- **A refusal waits for a commit, as a grant does.** A deposed planner has an old record, and would refuse a good disk.
- **A disk names its last 32 runs, and the last that it knows to be recorded.** A crash can come between the swap and its answer. Reusing an unanswered ID would let two copies have it.
- **A disk waits for the map until a recorded run has seen the cluster shrink.** Otherwise a leftover could learn a small map and escape at its next start.
- **A missing record accepts any disk.** That covers the directories of earlier releases, a cluster that has just grown, and a map that `recover` has founded anew. Running nodes ask again whenever the map's group changes.
- **A claim in the map's group may leave out one of four or five voters, if the claimant is not in doubt.** Any majority that counts the original has two other voters, so one is a witness, and its votes and acceptances carry the number. It may not leave out two, which the expected failure `a_power_cut_that_costs_two_voters_of_the_map_stops_no_other_shard` shows. The three that are left see the same if one of them is on an old disk, and has recorded a run with the missing two.
- **The map's group keeps one dead voter for which there is no other node, and gives up two.** At first it shrank to four, so that `status` could say `HEALTHY`. Four voters need the same three for a majority, and when the dead node returned beside two old disks there were only two, so every shard waited for an operator (seeds 224, 1786 and 3900259 of their day). `status` now counts four sound voters on four nodes as whole.

## How it was checked

The [search among clones](clone-search.md) has two more kinds of story. In one, a group of four to six voters has power cuts that leave a voter out. In the other, any stopped disk is copied unseen, any copy starts at any later time, and the map is a register that is often out of reach.
Both change members throughout. The simulator copies two stopped disks of a shard in any seed with five nodes and copies.

## What went wrong

- **The first rule left a voter out whenever it was slow.** `a_clone_among_five_voters_makes_no_second_majority` then could not even set its scene, since the clone shut its original out. While a leader serves there is no need, so the rule was made to hold only without one. That [kept a voter out for good](../bugs/old-disks/map-replica-never-rejoins.md) beside a dead one, and was undone.
- **It also applied to any group of four voters or more.** The search found a stale read in story 31,243 of seed 0. The voter that was left out was the leader, and had a read confirmed by the original and a witness, since those answers carry no numbers.
  Adding them would cost every read. Only the map has so many voters, and it serves no reads, so the rule is now the map's alone.
- **It applied to disks in doubt too.** A later search lost a commit in story 36,164 of seed 1, after 120,000 stories had found nothing. Two of four voters had visibly moved, and all their copies ran. A copy of each claimed from a copy of the other and from one third voter, which made two majorities with no process in common.
  A replica that has moved or is known to be old now needs every voter. That costs nothing after a power cut, since such a replica is no witness for the others either.
- **The map grew onto dead nodes.** Three nodes with two failed replacements count five members. A fourth voter made the group need three of them, and it stopped. It now grows only onto nodes that are up.
- **Four nodes with a replaced disk counted as five.** In one seed of 1,500 a shard waited for a map that had only three voters, one of them lost. Runs are now recorded only if the map's target has more than three. In another, the map grew to four voters for the same reason, so the planner counts addresses.
- **The right disk could not be put back.** In 15 of 58 seeds that made two unseen copies, the cluster did not recover or a check of deletions failed after the operator undid the mistake. The refused disks had caught up in the map's group and in other shards, which made the right ones old.
  An unrecorded replica now waits a second before it claims, a refused one never does, and a replica of the map that is proved old is replaced by itself.
- **`status` called a shard leaderless** when its round straddled a leader transfer. The race was always there, and other timing exposed it. A round in which every node answers and a group has no leader is now repeated once.

## What it leaves

Snapshots of running nodes name the latest run, so only the planner's count of writes catches them. That is about half a second behind, and up to five after the planner has changed.
Two unseen clones among the map's voters, which formed the map while a third voter was away, leave originals that are a majority with that voter if the three meet no other.
