# A standby brought back a revoked password of `default`

[Remembering the operator's rules](standby-misjudges-narrowing.md) put their old password back when the first cluster let strangers in, and the user is now switched off instead.

**Who found it.** An independent model's test of that change.

**How it showed.** In `tools/defects/standby_revives_default_password.py`, a leaked password worked again on the promoted standby, with an admin's rights.

**The cause.** Where the operator had shut strangers out, the follower restored all of that operator's rules.

**The fix.** They are kept only while they are still in force. Otherwise the user is switched off, with no password.

**The test** is the script.

**The cost.** None.
