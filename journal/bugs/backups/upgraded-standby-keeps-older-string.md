# An upgraded standby kept half of a transaction

**Who found it.** An independent model's test of the fixes to backups, with `upgraded_standby_keeps_older_string`.

**How it showed.** `46479ff47` fed a standby across splits. The standby was upgraded, followed the backup again, and was promoted "with all that the backup had". It had an older value in one of two strings that were set together. A restore of the same backup was right.

**The cause.** [The fix of the order](split-restores-older-string.md) distrusted the bases of earlier releases, but not their standbys, and the runbook said that those need not be filled again.

**The fix.** A standby is followed or promoted only if this release has filled it, or has seen from its backup that no shard split within what it was given. Neither fact needs a new stored form. This release gives a standby's restore the complement of the ID that earlier ones would, and a follower that has made the check sets a high bit of its epoch, so later splits do not matter.

**What else was considered.** Refusing every earlier standby is simpler, but leaves all who upgrade without one while it is filled. Mending one would need a comparison of every key, which costs as much as filling it.

**A wrong advice.** A copy of the backup that was merely behind the standby was taken to show a split, and the operator was told to erase the newer copy. Another independent model's test showed that, in `lagging_copy_condemns_standby`. It now has an error of its own.

**What is left.** The first form of the fix refused `promote --now` too, so a standby whose backup was lost could never be opened. That command now promotes it with a warning, and it may then be torn, since nothing can check it. By reading, a plain restore that `46479ff47` began across a split can be finished by this release, and keep an older value.

**The cost.** A plain `promote` refuses an upgraded standby until the new `restore --follow` has read the backup's manifest once. The check errs towards refusal: it also refuses a standby of a cluster that split at any time, if that standby has moved on from its first backup. A standby that an earlier release had only partly filled must begin again.

**The tests.** `an_earlier_releases_standby_goes_on_only_if_its_backup_shows_no_split`, with the mutant `inherited_standby_is_checked`. `a_standby_of_an_earlier_release_is_promoted_with_what_it_has_or_catches_up_first` also expects the refusal, and the warning of `--now`.
