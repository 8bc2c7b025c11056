# Old files that are deleted early for room

This lead is ruled out: files in quarantine go early only when a majority of every shard holds all that they held.

**The suspicion.** A node's damaged or old files are normally kept until every shard has all its replicas again. They are deleted sooner if the new replicas do not fit beside them, which might delete a last copy.

**Why it does not.** The early deletion needs the same fresh answer as setting the files aside did. Every group must have a leader, and a majority of voters that run on sound disks and have caught up with it, and no replica anywhere may have diverged.
The files took no write since they were set aside, so each commit in them is on that majority. A set that is marked `DIVERGED` is never deleted.
`unusable_files_are_given_up_only_when_every_group_has_a_majority_without_them` and `files_in_quarantine_are_deleted_early_only_when_no_more_replicas_fit_beside_them` test the two conditions.

**What is left.** Waiting for the new copies would also have read, and so checked, one of the survivors. Losing a row now takes unnoticed damage to both of them, which is a majority of bad disks. Nothing was changed, so there is no cost.
