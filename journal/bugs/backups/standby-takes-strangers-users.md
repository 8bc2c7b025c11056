# A standby took the users of a backup that it then refused

**Who found it.** An independent model's test of the operator's tools, by reading the code.

**How it showed.** The backup that a standby followed was replaced by one of another cluster. `restore --follow` refused it, but the promoted standby had that cluster's admin.

**The cause.** The command checked the backup at its start, and before it staged a round. A refreshed manifest's settings are given before that round.

**The fix.** It makes the same check as soon as it has read the manifest again.

**The test.** `tools/defects/standby_takes_strangers_users.py`.

**The cost.** None.
