# A killed follower leaves `default` with its old rights

This bug is open: a follower that dies among its edits of users no longer takes `default` for the backup's.

**Who found it.** An independent model's test of [the narrowing of a standby's `default`](standby-ignores-narrowing.md).

**How it showed.** In `tools/defects/killed_follower_disowns_default.py`, a stranger could write on the promoted standby, though not on the first cluster.

**The cause,** as read from the code. `give_to` replaces the noted hash before it makes the edit.

**No fix has been tried.** It could note both hashes.

**The test** is the script, which is expected to fail.
