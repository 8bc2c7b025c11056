# A continuous backup lost a shard that split between two checkpoints

Nobody renewed a new shard's lease until the next checkpoint, and the thread that renews leases now learns of splits.

**Who found it.** An independent model's test of backups and standbys.

**How it showed.** In `tools/defects/backup_loses_new_shard.py`, a backup with a long interval and one whose bucket was down both ended for good after a split.

**The cause.** The new shard inherited a lease of five minutes. The renewals ignored their answers, which named it.

**The fix.** That thread keeps its own list of shards, adds those that an answer names, and renews them at once.

**The test.** The script.

**Wrong guesses.** The thread must not add them to the manifest, since a checkpoint that is under way would then take their changes for copied.

**The cost.** Nothing.
