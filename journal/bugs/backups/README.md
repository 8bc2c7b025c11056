# Bugs in backups and restores

| bug | |
|---|---|
| [age-cannot-read-packs](age-cannot-read-packs.md) | A pack is several age files, and the manual now says how to open one. |
| [archive-memory](archive-memory.md) | `ARCHIVE` now checks rights first, and stops decoding an order that has too many parts. |
| [audit-recipe](audit-recipe.md) | The manual's audit hid an inventory that has a name which is not text, and now reads both forms of a hash. |
| [backup-after-long-pause](backup-after-long-pause.md) | A paused leader charged the whole pause to the lease, and one count now takes at most three seconds off it. |
| [backup-among-expiries](backup-among-expiries.md) | The sweep of expired keys deleted large hashes while pins were being made, and now waits a moment for them. |
| [backup-among-readers](backup-among-readers.md) | A request that met an overdue large hash deleted it while pins were being made, and now waits a moment for them. |
| [backup-beside-stuck-one](backup-beside-stuck-one.md) | The jobs of a backup that waited for a lost shard held all of a node's room for pages, so a shard now turns such a request away at once. |
| [backup-directory](backup-directory.md) | The name of a backup's directory was never synced, and the draft of a failed first manifest made it count as not empty. |
| [backup-key-sent-to-any-node](backup-key-sent-to-any-node.md) | The probe of a node had the backup's key, which now follows only a probe that has passed on the same connection. |
| [backup-large-record](backup-large-record.md) | The buffer for a record of 17 MiB doubled past a small node's budget for clients, and is now made at the right size. |
| [backup-loses-new-shard](backup-loses-new-shard.md) | Nobody renewed a new shard's lease until the next checkpoint, and the thread that renews leases now learns of splits. |
| [backup-many-jobs](backup-many-jobs.md) | Each job of a backup could fetch a whole transaction at once, so a node now counts the pages that it fetches, and a leader loads none until it can send it. |
| [backup-refusal-as-page](backup-refusal-as-page.md) | The quick refusals of a snapshot that waited for a lost shard passed for prompt pages, so another backup's late pages did not go one at a time. |
| [backup-never-ends](backup-never-ends.md) | Deleting a large hash lost every pin that was being made on its shard, so such a write now waits a moment for them. |
| [backup-older-disks](backup-older-disks.md) | A backup went on after every node went back to older disks, so each checkpoint now waits until every shard has confirmed the seals that came with its data. |
| [backup-run-twice](backup-run-twice.md) | The slower of two runs wrote its unfinished manifest over the finished one, which compare-and-swap now prevents in directories too. |
| [backup-slow-link](backup-slow-link.md) | A backup failed every time if a page could not cross a link between nodes within a deadline, so it now asks for pieces once its requests fail. |
| [busy-key-passes-buffer](busy-key-passes-buffer.md) | The sorter counted only encoded changes, and now leaves room to decode its busiest key. |
| [commands-stay-on-cut-off-node](commands-stay-on-cut-off-node.md) | Commands took a cut-off node's view for the cluster's, and they now ask the other members before they believe that a majority is lost. |
| [finalized-standby-forgets-move](finalized-standby-forgets-move.md) | A follower noted its backup only as it started, and it now does so again once the upgrade is finalized. |
| [follower-rerun-refused](follower-rerun-refused.md) | A second run took a shard that had finished by itself for the work of a rival, and it now goes on unless another run follows. |
| [forged-backup-ends-nodes](forged-backup-ends-nodes.md) | A forged segment, or a panic in the S3 library, ended the nodes that used a bucket, and jobs now run in child processes. |
| [forged-restore](forged-restore.md) | An admin could fill an empty cluster with a hash whose counts were false, and a shard now checks all that it was given before it serves. |
| [growth-loses-snapshot](growth-loses-snapshot.md) | A leader whose own replica was moved for balance left at once, without the wait for snapshots that a transfer for balance makes. |
| [key-sent-to-node-with-other-bucket](key-sent-to-node-with-other-bucket.md) | Any backup's manifest let a node pass a restore's probe, which now asks for a file whose name is random. |
| [killed-follower-disowns-default](killed-follower-disowns-default.md) | A follower that died among its edits of users no longer took `default` for the backup's, so it now notes both the old rules and the new. |
| [large-job-bursts-any-node](large-job-bursts-any-node.md) | A node decoded a job without a bound, and now reads only its URL and runs it under a hard limit. |
| [large-writes-beside-backup](large-writes-beside-backup.md) | **Open.** A node that serves large records to a backup passes `--memory` by a tenth. |
| [late-lease](late-lease.md) | A late request hid what a shard had granted since, and the check that it confused has been removed. |
| [lease-never-lapses](lease-never-lapses.md) | Each new leader gave a lease its full five minutes again, so leaders now log what is left. |
| [lost-hosts](lost-hosts.md) | A continuous backup or a feed stopped for good when the few nodes that it knew were gone, and the backup then answered SIGTERM with status 0. |
| [mixed-releases-tear-sales](mixed-releases-tear-sales.md) | Each order now names its backup format, and a node refuses any other. |
| [new-authority-stalls-backup](new-authority-stalls-backup.md) | A continuous backup read its authority once, and now takes up a new one. |
| [one-node-stalls-checkpoints](one-node-stalls-checkpoints.md) | A node with a silent bucket held each checkpoint for a minute, and now gives up in seconds and is probed on the side. |
| [partial-backup-late-commit](partial-backup-late-commit.md) | A partial backup could hold a change without the commit on which it was built, and now fails instead of reporting success. |
| [partial-backup-stuck](partial-backup-stuck.md) | A backup of the healthy shards never ended, if one of them held a vote of a transaction that also touched a lost shard. |
| [parts-of-growing-backup](parts-of-growing-backup.md) | The parts of an export each took their own moment of a growing backup, and are now refused without `--until`. |
| [parts-of-older-growing-backup](parts-of-older-growing-backup.md) | The parts of a backup that the last release was writing were exported, and a backup now counts as growing unless it is marked as stopped. |
| [paused-job-stops-checkpoints](paused-job-stops-checkpoints.md) | A node waited for ever for a job's process that was paused, and now gives every silence a deadline. |
| [piped-key](piped-key.md) | A key file was read twice when a backup resumed, and is now read once. |
| [promote-abandons-user-edits](promote-abandons-user-edits.md) | `promote` watched only the shards for progress, and it now watches the users too. |
| [promote-waits-for-rivals](promote-waits-for-rivals.md) | `promote` waited for two counts from one follower, which followers that take turns never give. |
| [promote-waits-for-lower-epoch](promote-waits-for-lower-epoch.md) | `promote` heeded only counts above the highest that it had seen, and a recovery can take the epoch back. |
| [promote-waits-for-stuck-followers](promote-waits-for-stuck-followers.md) | This bug is open: `promote` waits for ever for a supervised follower that ends before each cycle does. |
| [promote-misses-late-recovery](promote-misses-late-recovery.md) | `promote` remembered only that the follower had finished, and it now compares the checkpoint that it opens with the one at which the follower finished. |
| [promote-trusts-stale-follower](promote-trusts-stale-follower.md) | An idle follower did not notice that a recovery had taken shards back, and it now asks every shard in each cycle. |
| [promote-waits-for-other-edits](promote-waits-for-other-edits.md) | `promote` took any change to the users for a follower's progress, and it now counts only the users that came from a backup. |
| [recovered-standby-lacks-outcomes](recovered-standby-lacks-outcomes.md) | A shard that lost the end of its log during a restore took the later entries and opened, and it now refuses both. |
| [recovered-standby-serves](recovered-standby-serves.md) | `recover` now refuses to restart a standby's shard empty, and the shard map keeps a shard shut that it takes back to before the fill. |
| [restore-beside-snapshot](restore-beside-snapshot.md) | A restore waited until each empty shard was idle, which a client could prevent for ever, so a claim now ends the shard's snapshots and turns new requests away. |
| [restore-drops-default-password](restore-drops-default-password.md) | A restore said nothing about the user that it had logged in as, and it now names that user if it differs from the backup's. |
| [restore-large-outcomes](restore-large-outcomes.md) | A restore could put two large outcomes in one order, which the node refused, and it now sends such an outcome alone. |
| [restore-large-value](restore-large-value.md) | This bug is open: a restore fails every time if a single value cannot reach a majority within a deadline. |
| [restore-one-huge-outcome](restore-one-huge-outcome.md) | A node refused an outcome with over 1 MiB of tags and integers, and it now takes 2 MiB in an order that brings only that. |
| [restore-slow-link](restore-slow-link.md) | A restore failed every time if a batch could not reach a majority within a deadline, so it now sends smaller ones once its requests fail. |
| [restore-until-again](restore-until-again.md) | A restore was named by a position that moved with every checkpoint, and is now named by its last transaction. |
| [restored-as-missing](restored-as-missing.md) | A test once found a restored key missing on a full disk. No way was found for a restore to lose one, and the test had not checked that its own writes were taken. |
| [restored-notes-double-members](restored-notes-double-members.md) | A new note sorted before a restored one, and no collection is now shared while a note is dated after its version. |
| [restored-over](restored-over.md) | raft-engine panicked at a gap between two log files, so the files are now checked to follow on from each other first, and a gap is reported as damage. |
| [s3-create-condition-untested](s3-create-condition-untested.md) | The test of a bucket stopped at its first refusal, and it now tries each condition. |
| [s3-empty-folder](s3-empty-folder.md) | A folder that had been made in a web console was called "not empty". |
| [s3-errors](s3-errors.md) | A restore died after five seconds of 503s, and a continuous backup retried for ever with a token that had expired. |
| [s3-late-manifest](s3-late-manifest.md) | An upload that a gateway had held landed on top of the last manifest, so the manifest is now replaced only by compare-and-swap. |
| [s3-leaked-leases](s3-leaked-leases.md) | Each start that could not write its manifest left a lease under a new ID, so the ID is now stored first. |
| [s3-missing-bucket](s3-missing-bucket.md) | A restore from a mistyped bucket said that the backup had no manifest. |
| [s3-not-implemented](s3-not-implemented.md) | The status 501 was taken for an outage, and it is now final. |
| [s3-one-hung-upload](s3-one-hung-upload.md) | An upload could use up all of the time for retries by itself, and it is now always tried a second time. |
| [s3-outage](s3-outage.md) | A failed upload ended the command within seconds, and is now tried again for as long as an outage of the cluster is waited out. |
| [s3-passing-conflict](s3-passing-conflict.md) | A 409 on a plain upload, which passes by itself, ended the command with status 1. |
| [s3-silent](s3-silent.md) | A backup ignored `SIGTERM` for as long as a request to a silent bucket lasted, so a supervisor would kill it before it said which checkpoint was its last. |
| [s3-slow-upload](s3-slow-upload.md) | Each request had 30 seconds in all, and a transfer now has as long as its size needs. |
| [second-promote-hides-loss](second-promote-hides-loss.md) | After an interrupted run, six shards served without their parts of a payment, and nothing said so. |
| [split-restores-older-string](split-restores-older-string.md) | A child's change was applied after its parent's later one, and only a commit's position now orders changes. |
| [stale-follower-rewrites-users](stale-follower-rewrites-users.md) | A `restore --follow` that woke after the promotion gave the cluster its old users and periods, and the cluster now refuses those. |
| [standby-drops-common-patterns](standby-drops-common-patterns.md) | The rules that both sides give named each key pattern twice, and they now name it once. |
| [standby-follows-ended-backup](standby-follows-ended-backup.md) | A supervisor's restart of the old follower made a planned promotion lose trades, and a standby now refuses to go back to an older backup. |
| [standby-ignores-narrowing](standby-ignores-narrowing.md) | A follower took any rules without a password for opening the standby's own `default`, and it now takes those that only remove rights. |
| [standby-keeps-old-retention](standby-keeps-old-retention.md) | A restore compared only the first shard's periods with the backup's, and it now asks every shard. |
| [standby-keeps-shared-password](standby-keeps-shared-password.md) | Rules of `default` that had always matched the backup's counted as the operator's alone. |
| [standby-lifts-default-cap](standby-lifts-default-cap.md) | The user `default` now gets the lower rate and the lower priority of the two sets of rules. |
| [standby-shard-falls-behind](standby-shard-falls-behind.md) | If a recovery cost a standby's shard changes that the others had applied, `restore --follow` and `promote` both refused for good. |
| [moved-standby-cannot-catch-up](moved-standby-cannot-catch-up.md) | A follower brought a shard forward only as far as the others or further, and it now brings it as far as its backup goes. |
| [promoted-shard-stands-by](promoted-shard-stands-by.md) | `promote` wanted one checkpoint on all shards even when some were open, and it now opens the rest where they are. |
| [standby-round-outlives-cut](standby-round-outlives-cut.md) | After a recovery, a parent applied a staged round to keys that it had given away, and a child could lack that round. |
| [standby-takes-strangers-users](standby-takes-strangers-users.md) | A follower gave the users of another cluster's backup before it refused that backup. |
| [status-says-standby-serves](status-says-standby-serves.md) | Its first line now says that the shards stand by, or are being restored, and serve nobody. |
| [stop-among-frozen](stop-among-frozen.md) | With all five nodes of a cluster frozen, `backup --follow` took 34 seconds to stop, where the manual says 5. |
| [standby-misjudges-narrowing](standby-misjudges-narrowing.md) | It dropped a narrowing whose patterns it could not compare, and kept one that the first cluster had undone. Strangers now get what both operators allow. |
| [standby-move-keeps-user](standby-move-keeps-user.md) | A deletion that only the older backup knew was lost in the move, and the standby now remembers which users came from a backup. |
| [standby-reopens-default](standby-reopens-default.md) | A follower took the operator's rules for `default` for a backup's, and the standby now remembers the very rules that a backup gave. |
| [standby-retires-kept-outcomes](standby-retires-kept-outcomes.md) | A standby that lagged raised its cutoff by its own clock and an old period, and it now takes the cutoff only from checkpoints. |
| [standby-revives-default-password](standby-revives-default-password.md) | Remembering the operator's rules put their old password back when the first cluster let strangers in, and the user is now switched off instead. |
| [standby-stays-open](standby-stays-open.md) | A standby passed over `default` whenever its rules had `nopass`, and it now follows that user unless that would open what its operator has shut. |
| [until-takes-later-cutoff](until-takes-later-cutoff.md) | `restore --until` could not undo a mistaken `RETENTION`, and it now takes the cutoff of the backup's first checkpoint. |
| [backup-covers-no-period](backup-covers-no-period.md) | `restore --until` named a backwards period for a backup with one checkpoint, and it now says that there is none. |
| [key-file-encodings](key-file-encodings.md) | A key file in Latin-1 changed with its line ending, and one in unmarked UTF-16 was the wrong key without a cause. |
| [upgrade-spoils-way-back](upgrade-spoils-way-back.md) | A backup of an earlier format is no longer continued. |
| [upgraded-standby-keeps-older-string](upgraded-standby-keeps-older-string.md) | A standby that the last release had fed across a split was promoted as whole, and is now refused until its backup shows that nothing split. |
