# A leader that stood still ended a backup's lease

A paused leader charged the whole pause to the lease, and one count now takes at most three seconds off it.

**Who found it.** An independent model's test of backups and standbys.

**How it showed.** In `tools/defects/backup_after_long_pause.py`, two of three nodes were paused for five minutes, and the running backup could never go on.

**The cause.** The leader's first tick ended the lease before any renewal could arrive, and nobody else had been elected.

**The fix.** A count, which is due each second, takes at most three seconds off a lease.

**The test.** The script, and `a_lease_is_not_charged_for_the_time_that_its_leader_stood_still`.

**Wrong guesses.** None.

**The cost.** An abandoned lease lasts longer by the time that its leader stood still.
