# A standby in another region

**Conclusion.** A standby is a restore that does not finish. Each checkpoint of a continuous backup is staged in every shard's log, and applied only once it is whole on all of them. So `promote` finds one moment from the shards alone.

**The problem.** In a trial of `fd0a86f8`, a second restore was refused, and a copy that was fed from the change feed paid a resent trade twice, since the feed has no outcomes. A backup has them, but a restore took as long as the data was large. And the moment at which a standby is needed is the one at which its follower and its bucket may be gone too.

## How the shards reach one moment

Only the last of these was built. The others were rejected by argument, and have no numbers.

| option | why not, or why |
|---|---|
| Replay each transaction as a client. | It costs the standby all that the source paid, hot keys included, and no command can store another cluster's outcome or a sorted set's private rows. |
| Apply changes as they come, and let `promote` finish the round from the backup. | It needs the backup just when that may be out of reach. |
| Apply them as they come, with undo rows. | The deletion of a large hash has no cheap undo. |
| Keep the changes in a log, and apply them at the promotion. | The time to serve grows without bound. |
| **Stage, and then apply.** | It logs each change twice. But a round holds only net changes, so a hot wallet is written once a second. |

A first sketch took the lowest whole round as the promotion's moment. That is wrong with two followers: one can replace a round on one shard while the other has begun to apply it on another, and two shards can hold whole rounds that end at different checkpoints.
So whoever takes over first fences every shard with an epoch, and then takes the latest checkpoint that *every* shard can reach. A promotion is the same step with the highest epoch.

Patches go through the leader's cache and `Key::commit`, and not past it as a restore's entries do. That keeps the counts of fields, the index of expiries and the count of keys in one place, and leaves the hot keys in memory at the promotion. Receipts do go past the cache, so a shard opens only once its engine has them.

## An interrupted restore

The progress could be one note for the whole restore. But a shard that `recover` had rebuilt from a lagging replica would then be skipped for entries that it lacks, and the final check counts keys, and not outcomes. So each shard logs its own progress, in the entry that holds the rows. The second run still reads the whole backup, since it must count the keys.

## Users

A standby that mirrored the table exactly would delete its own monitoring user, and could lock its follower out. One that only added users would bring a dismissed one back. So a backup lists the users that have been deleted since it began, and the standby deletes only those.

## What it costs

The [guide](../../docs/operate/standby.md#watching-it) has the lag at half of capacity. It hardly depends on the rate: the median was 1.2 to 1.6 s at 3,500 trades a second, and 1.5 s at 7,000. Most of it is the backup's interval of one second.
In one of the three runs at 10,700, and in one at 15,000, the busy machine left the source unable to carry the load, and its generator gave requests up. The standby stayed within 2.5 s in both.

A shard that is no standby pays two more comparisons when it works out its next deadline, and two in each tick. That is far below what this machine could resolve: four alternating closed-loop runs gave 15,119, 18,364, 12,436 and 12,573 trades a second before, and 21,531, 11,778, 15,060 and 14,833 after.

## Tests

On real processes, two runs of 30 s at 1,500 trades a second took 17 and 18 faults: kills and pauses of the follower, kills of either cluster's nodes, and splits. The whole source, the backup and the follower were then killed under load, and `promote` three times.
The lag stayed under 2.7 s. Each of 4,326 recorded IDs was whole with its outcome or absent without one, all that was acknowledged by the printed time was there, and after all were sent again each had taken effect once.

The first test of a failover during a round passed with its rule taken out, since every failover fell between two chunks. It now holds the log back until a chunk is half applied.

The simulator ends about one seed in twenty with a storm under a backup, a standby in a storm of its own, and a promotion, and checks the whole history across it. With every seed forced down that path, 400 of 400 passed: 284 dropped a staged round, and in 4 a new leader went on within a chunk.
Its first version failed 19 of 300 seeds through its own fault. It compared replicas' rows while a lease was counting down in them, and it waited for a split that was waiting for the backup that it had stopped polling.
