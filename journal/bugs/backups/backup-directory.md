# A backup's directory could be lost, or blocked by a draft

The name of a backup's directory was never synced, and the draft of a failed first manifest made it count as not empty.

**How it showed.** Both were found by reading the code. A power cut could have lost the whole directory after `backed up`, which was not reproduced.

**The cause.** Only the names within the directory were synced, and any file in it counted.

**The fix.** Every directory above it is synced when a backup begins. A draft is removed when its write fails, and one that a killed run leaves is ignored.

**The test.** `the_name_of_each_new_directory_is_synced` and `the_draft_of_a_run_that_was_killed_does_not_keep_the_next_out`.

**What it cost.** A few syncs for each backup.
