# A backup with one checkpoint refused its own time

`restore --until` named a period that ran backwards. It now says that there is no period, and what to do, but it still refuses the time.

**How it showed.** A backup that was taken under load printed `as of ...12.612Z`, and could be restored "only to a time from ...12.783Z to ...12.612Z". `b6749427` does the same.

**The cause.** A period begins at the latest time that its first checkpoint may have, and ends at the earliest time that its last may have. With one checkpoint, the beginning is after the end unless the leaders know the time exactly.

**Why the time is still refused.** The snapshot may hold commits from after the printed time, and may lack commits from before any later one. Accepting a time would promise what the backup cannot know.

**The test.** `a_backup_that_covers_no_period_says_so_and_is_restored_without_a_time`.
