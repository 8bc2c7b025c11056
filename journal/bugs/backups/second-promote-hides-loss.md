# A second `promote` hid that shards had gone back

After an interrupted run, six shards served without their parts of a payment, and nothing said so.

**Who found it.** An independent model's attempt to break the fixes to standbys and full disks.

**How it showed.** `recover` had taken six shards back to before the promotion. `promote` opened the first and ended, and its next run opened the rest with no warning.

**The cause.** The checkpoint of the promotion was taken from the first open shard, which had itself been opened short. And only a shard that the run had opened was named.

**The fix.** The checkpoint is the latest that any open shard has, and every run names each shard that is short of it.

**The test.** `tools/defects/second_promote_hides_loss.py`.

**Wrong guesses.** None.

**The cost.** None.
