# A killed follower left `default` with its old rights

A follower that died among its edits of users no longer took `default` for the backup's, so it now notes both the old rules and the new.

**Who found it.** An independent model's test of [the narrowing of a standby's `default`](standby-ignores-narrowing.md).

**How it showed.** In `tools/defects/killed_follower_disowns_default.py`, a stranger could write on the promoted standby, though not on the first cluster.

**The cause.** `give_to` replaced the noted hash before it made the edit.

**The fix.** It adds the new hashes before the edits, and drops the old ones only after them.

**The test** is the script.

**The cost.** A checkpoint that changes the settings takes three more requests.
