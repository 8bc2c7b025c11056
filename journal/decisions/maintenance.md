# Maintenance

**Conclusion.** `can-stop` is a verdict on one round of status requests, in which whatever is unknown counts as a no. It reserves nothing. Maintenance mode is one number in the map, which suspends `--dead-after`, rebalancing and automatic splits, and runs out by the planner's own clock.

## The problem

The guide said to stop one machine at a time, while `status` said `HEALTHY`. At five minutes each, 400 machines would take 33 hours. A zone can go at once, but then a reboot that outlasts `--dead-after` starts copying a third of all the data into the other two zones, after which neither of those can be spared.

## What a yes must know

`status` already had `can_lose_any_zone`, and the first plan was to reuse its test. That test describes this instant by the leaders' word, and would have said yes wrongly in each of these cases. Each has a test, and most have a planted bug.

| case | why the voters are not enough | rule |
|---|---|---|
| The node that is asked has an old map. | It polls no new member, and knows of no new shard or move. | If any report has a later map, the command asks again, for up to 10 s. |
| A node has had SIGTERM. | It answers and has caught up, and is gone a second later. | It counts as stopped. |
| A node has just rebooted. | Its leader may list it while it still cannot vote. | Its own report must say that it takes a full part. |
| A replica is moving. | The learner can replace a voter between the answer and the stop. | The target needs a caught-up majority too. |
| A move has been called off or changed. | The leader may still be working towards the earlier target, which the map has forgotten. | No, until the group has adopted the map's generation. |
| A leader's worker is stuck. | Its report is old. | A stalled group is a no. |
| Two survivors talk only through a relay. | The relay may be the node that stops. | Some staying node must reach both. |

The new half of a splitting shard is a group in the map from the start, so it needed no rule of its own.

A reservation in the map would have made two askers safe from each other. It needs an owner, an expiry and a way to release it, and an orchestrator that has crashed would then block the next. One program does the stopping in any case, so the documents say that instead.

## How the mode ends

| option | why not |
|---|---|
| Only when it is turned off. | A forgotten mode leaves a dead node unreplaced for ever. |
| At a wall time in the map. | The planner reads no wall clock, and one fast clock would end the mode in the middle of a zone's reboot. |
| Log the time that is left, every so often. | Each entry is a new version of the map, which ends every node's quiet period. |
| **After a length, which each new planner counts afresh.** | Chosen. It can only run long, and only while planners keep changing, which is while machines are still being rebooted. |

Rebalancing and splits stop too. Otherwise a move that began just after a yes for two nodes could put one shard on both.

## What was run

In the simulator, clusters of three to eight nodes join, split and change their number of replicas, while an operator cuts the power of any random set that gets a yes, and asks again the moment that it is back. Every shard must then commit without them.
Six real nodes were rebooted a zone at a time for longer than `--dead-after`, and no replica moved. Six pods, with three replicas and with five, moved to new addresses and machine IDs a zone at a time, and needed no operator.
