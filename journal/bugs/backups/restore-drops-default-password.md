# A restore passed over the default user's password in silence

A restore said nothing about the user that it had logged in as, and it now names that user if it differs from the backup's.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/restore_drops_default_password.py`, a cluster with a password on `default` was restored into a new one, which let a stranger run `FLUSHALL`. The command named no user.

**The cause.** `give_to` skipped the caller's own user before it compared anything, and in a new open cluster the caller is `default`.

**The fix.** Every user that is left unlike the backup's is named. That came with the fix of [a standby that stayed open](standby-stays-open.md), in `fc8935ee`.

**The test.** The script.

**Wrong guesses.** Changing the caller's own password would lock out the command, and its second run after an interruption.

**The cost.** None. The operator must still set that password, and the cluster is open until then.
