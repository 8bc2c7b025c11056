# A standby's shard serves after it has been restarted empty

After `recover` with no survivor, one shard of a standby answers clients although nobody has promoted it, and this is still open.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/recovered_standby_serves.py`, that shard answers nil for a wallet of 100 and commits a resend, while `status` says that the cluster serves nobody.

**The cause.** Only a row in the shard's own log says that it is shut, and that row is lost with the log.

**The fix.** None has been built. The shard map could record that the cluster is shut, or the plan of a recovery could have the new replica begin shut. Either needs a gated form, and a way to open a shard that was lost just after its promotion. Such a standby can never be promoted, so it must be replaced in any case.

**The test.** The script, which is expected to fail.

**Wrong guesses.** Having `recover` claim the shard afterwards would leave a moment in which it serves, and one write in that moment makes the claim fail.

**The cost.** None yet.
