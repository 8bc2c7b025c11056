# A recovery over old disks brought a deleted user back

`recover` doubted the users only if a node was named as lost, and now doubts them whenever the shard map restarts without a witness.

**Who found it.** An independent model's test of [the first fix](recover-revives-user.md).

**How it showed.** In `tools/defects/recover_old_disks_revives_user.py`, one node misses the deletion of an admin, and the other two are rolled back to before it. After `recover` without `--lost`, the deleted admin could write.

**The cause.** `Run::plan` took a recovery in which every node answers for one in which some node knows of every deletion.

**The fix.** It always asks whether a witness is left.

**The cost.** Such a recovery switches off the other users too.

**The test** is the script.
