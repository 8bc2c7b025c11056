# A user kept its rights by not reading its replies

A user could hold a script back for as long as it liked, and then run it with rights that it had lost.

**Who found it.** An independent model's test of connections.

**How it showed.** A `GET` got `NOPERM`, and the `EVALSHA` after it read the same key and emptied it.

**The cause.** It is that of the [queued script that ran with revoked rights](revoked-script-runs.md).

**The fix.** A script gets its user's rights as it leaves for its leader.

**The test.** `tools/defects/queued_script_keeps_rights.py`, and in the simulator's `scenarios/scripts`, `a_queued_script_loses_and_gains_rights_with_its_user`.

**Wrong guesses.** None.

**The cost.** None.
