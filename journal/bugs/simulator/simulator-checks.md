# Checks of the simulator that were wrong or too weak

Seventeen seeds failed through faults of the simulator and not of the system, and two of its checks asked less than is promised.

**Checks that were wrong.** Each correction was made to the commit at which its seeds failed, and they then passed. Seed 329200562, which was [a real bug](../cluster/called-off-move.md), still failed.

| seeds | what was wrong | what is checked now |
|---|---|---|
| 317700866, 325200155, 328500631, 331200919, 323700727 | Snapshots in chunks of 100 bytes, and a backup's changes in pages of 600, were still making progress after the minute that a cluster has to recover. | Only such a seed may go on, only while it waits for health or for a checkpoint, only until five seconds after its last new piece, and for two minutes at most. A snapshot that starts over is not new, unless its group has a new leader, as in 328500631. |
| 311700143 | An image was kept of a machine whose node lived on elsewhere, so one fault destroyed a disk and cloned a second node. | That image goes when the machine is wiped. |
| disaster 420402459 | The planner began a repair, and `recover` rightly asked to be run again. | It is run again once, but only if a group that it would rebuild has changed since the plan was made, and nothing was rebuilt. |
| 740027099 | Three copies of one large request with an ID were each counted against the memory for requests, though the later two had joined the first and dropped their values. | A copy is let off only if its coordinator names that very call as joined. |
| 510007004 | The model started a lifetime at a session's question about outages, which carries no command. | It starts at the request that carries the command. |
| 510010883 | History was turned on while a restore's last request was under way, and was taken to be whole from then on. | The restore ends when that request is answered, and not when it is sent. |
| 992, 550000416, 550003374, 550007387, 570000675 | The only node of a cluster had just restarted with an earlier clock, and keys were held to the time of its last process. | A clock that has just stopped counts only for other machines, which may have read it. |
| 700002808 | A storm had slowed a link to 12.5 kB/s, and an append of 875 kB was queued on it. The link kept that pace for it after the storm, so the shard's later appends waited for 70 seconds, and a restore ran out of time. | When a storm ends during a restore, what it has queued still arrives late, but no longer holds up its link. |
| 700007972 | The seed shrank `gc_delay` from 3 seconds to 10 ms, and a key took 24 ms to load. The anchor forgot the attempt, so a write without an ID rightly got `UNKNOWN`. Two other checks allowed for that already. | Only if `gc_delay` is shrunken and the anchor has said that it forgot an attempt of that very write, the write is sent again with an ID, and must then commit. |

**Checks that were too weak.**

- The simulated operator trusted a waiting disk if any replica of its group was missing. The missing one must now be a voter, since nobody waits for a learner.
- A disaster judged whole transactions only, and none that touched an emptied shard. Each write is now judged too: it is present exactly if the listing says so, and an acknowledged one on a shard that was not rebuilt is present unless the listing denies it.
  Disasters now also reboot survivors, and [stall coordinators](../recovery/recover-stalled-coordinator.md). Those with stalled coordinators have no run that only lists, so every disaster now leaves its first listing unaccepted for a second, in which nothing may be rebuilt.

**The cost.** None to the system.
