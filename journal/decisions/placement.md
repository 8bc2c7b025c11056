# Placement: forming, watching and rearranging a cluster

**Conclusion.** One planner, on the leader of the shard map's Raft group, repairs and rebalances the cluster from the nodes' reports.
It is never on the data path, and an idle node costs the same among 1,000 nodes as among 40. [scaling-runs](scaling-runs.md) has later runs on real processes.
The layout and the weights below have been replaced by [cells](cells.md) and by [balance by load](load-balance.md).

The aim is 400 machines, of which some are always failing. So nothing here may be on the data path, and
an idle node must cost the same in a fleet of 1,000 as in one of 3.

All figures come from `cargo test --release -p tallyport-placement`, where real agents run over a
pretend network and a sketch of Raft, or from timers added to it by hand on a busy 32-core machine.
None comes from real processes. An option without a figure was argued and not built.

## Who is alive

| option | for | against |
|---|---|---|
| everyone pings everyone | simple | a million pings a round |
| gossip (SWIM, `foca`) | no centre | random peers, so over TCP every node ends up connected to every other; and leaders and load would still have to reach the planner |
| **reports to the map's leader** | one connection a node; the same message carries leaders, load and the sync mark, and its answer carries the map's changes | the planner's work grows with the fleet |

Only the planner needs to know who is dead: Raft groups find out for themselves. An idle node sent
10 messages in 5 s in both fleets, 2,720 bytes among 40 nodes and 2,830 among 1,000. The planner of
1,000 gets 2,000 reports a second, and a round of planning (four a second, 2,000 shards) took 4.3 ms.
Budgeting the search for better places by the size of the fleet brought that to 2.9 ms. It is still a
pause for the shards on that thread; rounds that look only at what changed would be the next step.

In a large fleet, a node with nothing new to say now [rests](fleet.md#the-busiest-idle-node).

Liveness is not in the map, or every hiccup would be a new version on every node. A new planner
therefore knows nothing and starts every node's `dead_timeout` afresh, as does one that was paused.

**What does grow with the square:** every node holds the whole map (161 kB at 1,000 nodes), so `init`
has to move 161 MB. It goes down a tree, eight to a node. Afterwards only deltas travel, and the last
128 are rows of the map's group, so a new planner does not send whole maps to nodes a moment behind.
A node saves the map at once only if its own replicas changed, and otherwise within 10 s.

## Status

The first plan was to answer from the planner's reports. But then a node killed a second ago is still
"healthy", which is just when scripts ask, and a cluster without a planner needs a second mechanism.
Instead the node that is asked calls the roll. Everything in the answer was said after the question
arrived, and it works the same with the map's group down. The price: a message to and from every node
for each call, and a wait of 0.7 s (1.4 s at 1,000 nodes) whenever a node is silent. Monitoring should
ask one node, not all.

## One cluster, never two

`init` canvasses every address that anyone knows of, claims every node durably, and commits by saving
the first map. The obvious way to recover from a crash midway is to release claims, but a release can
be lost, and a founder that lost its disk cannot send one. So claims are never released. An attempt
lives only in its founder's memory, and a later `init` takes a claim over once that founder, asked
*after* the claim was seen, is not founding and is no member.

Each rule was taken out in turn:

| rule | caught by |
|---|---|
| a claim replaces only the claim that the canvass saw | `racing_inits_crashes_and_lost_messages_never_make_two_clusters` |
| canvass again after seeing a claim | the same |
| grant a claim only once it is durable | the same |
| deny claims while making one's own | nothing: the first rule implies it, so it was removed |
| drop a replica only when its group has committed the target | nine scenarios |
| publish a change of duties only once it is durable | `crashes_and_lost_messages_in_the_middle_of_moves_cost_only_time` |

Two groups of nodes that know nothing of each other are, of course, two clusters.

## Moves

The map holds targets, not steps. A group's leader gets there by itself (learner, then joint change),
so a move survives any crash with nothing to resume. The danger is a stale fact: a late report, or a
leader with an old map. Every target has a generation, which the group [logs before it acts](../bugs/cluster/called-off-move.md), so a late report cannot
match a later target, and a leader whose group has a higher generation than its map does nothing.
Only generation zero may start a group, and a founder that has forgotten its claim wipes its disk.

An address belongs to whoever speaks from it. A new node ID there replaces the old one after two
missed reports, and not on its first greeting, which might itself be a late one. The old ID stays in
the map until it holds nothing, so a disk that was merely not mounted can still make up a majority.

## Layout and balance

Spreading replicas widely makes a rebuild fast and shares a dead node's leaders among many. Few
replica sets make packets coalesce, which is what trades per core depend on. The first layout is
copysets of three, so a dead node's two mates each lead half as much again until it is back or rebuilt.
[fleet.md](fleet.md) compares the two under load. It also says how later moves keep copysets together.

`init` makes two shards for each worker thread (at least 12, at most 4,096). So
the cluster can double before any shard must [split](splits.md), and `init` says so.

A shard runs on the worker given by its number, so balance is by worker first and by node second. A
move must leave its destination lower than its source was, so moves cannot go in circles. Three wrong
guesses, all found by the scenarios:

- *Single handovers are enough.* After one node of five restarted, workers were left leading 3 and 1
  where 2 and 2 was possible, because those two shared no shard. The planner now searches for a short
  chain of handovers.
- *Weigh a shard against the mean.* Two shards with eight times the load of the other ten raised the
  mean so far that a hot shard kept a cold neighbour. Weights are now multiples of the median.
  They are whole numbers with hysteresis: 30 s of ±40% noise moved nothing.
- *Give each shard to the least loaded node.* With 2, 2 and 8 threads, the small nodes took the
  shards that only one of the big node's workers could have led. Bigger nodes now pick first.
