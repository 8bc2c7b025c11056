# A follower that was run again at once was refused

`restore --follow` was killed while the standby's shard read its keys back, and was run again at once. It exited with 1, and said that another run had taken the standby over, or that the cluster had this backup already. A third run worked.

**Who found it.** An independent model's test of the operator's tools.

**The cause.** The command chooses between filling and following before it checks the backup. A shard ends the killed run's `Finish` by itself meanwhile, and both the claim and the settings took a shard that stands by for the work of a rival.

**The fix.** Both go on if a shard stands by and no run has begun to follow, which the shards' epochs show. The follower gives the settings when it starts, so none is lost. A run that finds a real follower there still exits.

**The cost.** Such a run reads the backup once more, to count its keys. No format changed.

**The test** is `tools/defects/follower_rerun_refused.py`, which failed before the fix.
