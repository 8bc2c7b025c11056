# A standby kept a password that both clusters shared

Rules of `default` that had always matched the backup's counted as the operator's alone.

**Who found it.** An independent model's test of the fixes to a standby's users.

**How it showed.** In `tools/defects/standby_keeps_shared_password.py`, a password that the first cluster had dropped kept an admin's rights on the promoted standby, as on `f4bd482c`.

**The cause.** `rules_for_default` leaves the operator's rules in force when a backup would let strangers in.

**The fix.** Each hash has its own salt, so rules that match and have a password were copied from one cluster to the other. The standby now notes them as the backup's too. When a backup drops them and lets strangers in, `default` is switched off and loses the password, as it already did if a backup had set that password.

**The cost.** Such a `default` is also deleted if the first cluster deletes its own. The note is kept only once the upgrade is finalized.

**The tests** are the script, which failed before the fix, and a case in `a_standby_follows_the_default_user_unless_that_opens_what_its_operator_has_shut`.
