# A standby's shard served after it had been restarted empty

`recover` now refuses to restart a standby's shard empty, but a shard that it takes back to before the fill still serves.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** That shard answered nil for a wallet of 100 and committed a resend, while `status` said that the cluster served nobody.

**The cause.** Only a row in the shard's own log says that it is shut, and that row is lost with the log.

**The fix.** The command refuses a plan in which a shard has no survivor, if `status` says that the cluster is a standby.

**The cost.** Such a standby's other shards cannot be rebuilt either. It could never have been promoted.

**The test.** `tools/defects/recovered_standby_serves.py`, which now accepts that refusal, and still requires the shard to serve nobody.

**Wrong guesses.** Having `recover` claim the shard afterwards would leave a moment in which it serves, and one write in that moment makes the claim fail.

## What is left

The command cannot see that a survivor's log ends before the row. Nor does it know a standby while no shard has a leader, or during the first fill, which must be able to resume after a recovery. `tools/defects/unclaimed_standby_serves.py` shows the first case, and is expected to fail. The shard map could record that the cluster is shut. That needs a gated form, and has not been tried.
