# A standby keeps a password that both clusters shared

This bug is open: rules of `default` that always matched the backup's count as the operator's alone.

**Who found it.** An independent model's test of the fixes to a standby's users.

**How it showed.** In `tools/defects/standby_keeps_shared_password.py`, a password that the first cluster had dropped kept an admin's rights on the promoted standby, as on `f4bd482c`.

**The cause.** `rules_for_default` leaves the operator's rules in force when a backup would let strangers in.

**No fix has been tried.** The standby could note that a backup had the same password.

**The test** is the script, which is expected to fail.
