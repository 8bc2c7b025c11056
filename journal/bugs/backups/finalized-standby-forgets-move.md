# A standby never learned which backup it followed during its upgrade

A follower noted its backup only as it started, and it now does so again once the upgrade is finalized.

**Who found it.** An independent model's test of the fixes to imports and standbys.

**How it showed.** In `tools/defects/finalized_standby_forgets_move.py`, an older backup's follower displaced the right one after `upgrade finalize`. A trade was lost, and `promote` said that it had everything.

**The cause.** A standby at version 1 takes no notes, and nothing repeated them.

**The fix.** Until the upgrade is finalized, the follower asks for the version every second. It then notes its backup and its users.

**The test.** The script, which needs the binary of the last release.

**Wrong guesses.** None.

**The cost.** A status each second during an upgrade. The standby is unprotected until the follower has looked.
