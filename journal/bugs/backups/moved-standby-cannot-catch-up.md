# A shard that fell back into an earlier backup could not catch up

A follower brought a shard forward only as far as the others or further, and it now brings it as far as its backup goes.

**Who found it.** An independent model's test of the fixes to standbys.

**How it showed.** A recovery took one shard back to before the standby had moved to a newer backup. The newer backup's follower asked for the earlier backup, and the earlier one's refused, so `promote` refused for good.

**The cause.** [The fix for a shard that falls behind](standby-shard-falls-behind.md) compared the backup with the foremost shard, both to admit an earlier backup and to stage a round.

**The fix.** Both now go by the hindmost shard. A round that ends short of the others is staged and applied only on the shards that are short of it. Each shard is still at a whole checkpoint, and `promote` still refuses until all have the same.

**The cost.** The operator follows the two backups in turn, and the first waits 15 seconds. No format changed.

**The test** is `tools/defects/moved_standby_cannot_catch_up.py`, which failed before the fix.
