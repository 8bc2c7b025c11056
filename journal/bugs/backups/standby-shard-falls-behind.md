# A standby was of no use once one shard had lost a round

If a recovery cost a standby's shard changes that the others had applied, `restore --follow` and `promote` both refused for good.

**Who found it.** An independent model's review of the manual, which called it a limit. A test of standbys had also once been told to restore into a new cluster, although running the command again gave an exact standby.

**The cause.** The follower could stage a round only from one checkpoint that all shards had. And it gave that advice whenever a round that it was applying had gone from a shard, even if all shards had gone back together. That explains the second report, which has not been reproduced.

**The fix.** A follower that finds no common checkpoint lets each shard finish what it is applying, and stages a round for each from its own checkpoint to the backup's latest. As ever, no shard applies that until all have it. A follower that sees a loss only asks to be run again. `promote` looks for a common checkpoint before its fence, since the fence would shut out the follower.

**The cost.** The backup's changes are read once for each different checkpoint. No format changed.

**The test** is `tools/defects/standby_shard_falls_behind.py`, which failed before the fix.
