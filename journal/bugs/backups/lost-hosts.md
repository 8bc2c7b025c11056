# A backup stopped for good, and then exited with 0

A continuous backup or a feed stopped for good when the few nodes that it knew were gone, and the backup then answered SIGTERM with status 0.

**How it showed.** `backup_in_lost_zone` loses the zone with the lowest addresses, `backup_outlives_hosts` replaces every machine, and `feed_one_host` decommissions the feed's node. Each cluster served throughout.

**The fix.** The commands [follow the members](../../decisions/following-members.md). A backup that cannot make its last checkpoint exits with 1, and says how far it got.

**The metric.** Nothing outside the command's own log said that it had stopped. So each lease carries the time of the latest checkpoint, and each shard keeps that for eight backups in a row of its own.
The lease already had a timestamp, but it lapses after five minutes, and the series would have vanished just when it mattered. An exporter in the command would have died with it.

**The tests.** Those scripts, `backup_stopped_in_outage`, `shell/client/tests/members.rs`, and `a_backups_last_checkpoint_is_remembered_after_its_lease_and_its_leader`.
