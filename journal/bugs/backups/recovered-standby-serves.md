# A standby's shard served after it had been restarted empty

`recover` now refuses to restart a standby's shard empty, and the shard map keeps a shard shut that it takes back to before the fill.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** That shard answered nil for a wallet of 100 and committed a resend, while `status` said that the cluster served nobody.

**The cause.** Only a row in the shard's own log says that it is shut, and that row is lost with the log.

**The fix.** The command refuses a plan in which a shard has no survivor, if `status` says that the cluster is a standby.

**The cost.** Such a standby's other shards cannot be rebuilt either. It could never have been promoted.

**The test.** `tools/defects/recovered_standby_serves.py`, which now accepts that refusal, and still requires the shard to serve nobody.

**Wrong guesses.** Having `recover` claim the shard afterwards would leave a moment in which it serves, and one write in that moment makes the claim fail.

## A survivor from before the claim

The command cannot see that a survivor's log ends before the row. Nor does it know a standby while no shard has a leader, or during the first fill.

So the planner now sets `Property::ShutForRestore` as soon as any shard reports that a restore keeps it shut, and clears it once every shard has reported otherwise. While it is set, a shard that has ever been rebuilt, and whose log has no trace of a restore, serves nobody. It can still be claimed. `tools/defects/unclaimed_standby_serves.py` failed before this, and passes.

The property does not keep itself set, on purpose. If a shard's wait counted as a report, a cluster that lost a shard just after its promotion would stay shut with no command to open it. The cost is two edits of the map for each restore, and a new form under a gate of version 2.

## What is left

If every shard goes back to before its claim, the cluster serves as the empty one that it then is. `tools/defects/whole_standby_unclaimed.py` shows that, and is expected to fail. There the survivor has been down since before the restore began, so its disk is the same as in a run with no restore, in which `recover` must bring the cluster back into service.

One such shard also serves if the upgrade is not finalized. If the map restarts from a copy that is older than the restore, it serves until the planner has heard from a shard that is shut.

In `b0873b63`, `recover` refused if every shard was to be rebuilt and no survivor had seen a commit. That stopped the script's recovery. But it also stopped the one in `tools/defects/deleted_admin_recovers.py`, whose cluster has users and no keys and was never a standby, so it was undone. The only other way is to begin no standby while any node is down, which would let one dead machine of 400 prevent it.
