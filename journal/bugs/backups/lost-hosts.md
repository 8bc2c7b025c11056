# A backup stopped for good, and then exited with 0

A continuous backup or a feed stopped for good when the few nodes that it knew were gone, and the backup then answered SIGTERM with status 0.

**How it showed.** `backup_in_lost_zone` loses the zone with the lowest addresses, `backup_outlives_hosts` replaces every machine, and `feed_one_host` decommissions the feed's node. Each cluster served throughout.

**The fix.** The commands [follow the members](../../decisions/following-members.md). A backup that cannot make its last checkpoint exits with 1, and says how far it got.

**The tests.** Those scripts, `backup_stopped_in_outage`, and `shell/client/tests/members.rs`.
