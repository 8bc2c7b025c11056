# Bugs in failing and full disks

| bug | |
|---|---|
| [blocked-last-words](blocked-last-words.md) | The error with which a node ends was written straight to standard error, and waited for ever on a full pipe. |
| [blocked-log](blocked-log.md) | The thread that accepts connections and acts on signals also wrote log lines, and waited for ever on a full pipe. |
| [damage-alert-forgets](damage-alert-forgets.md) | The counter behind `TallyportDiskDamaged` belonged to the engine that the damage closed, so the alert seldom fired. |
| [damaged-last-write](damaged-last-write.md) | This lead is ruled out: storage does take such damage for a tear after a power cut, but the replica then has no evidence, and waits for the peer that holds the commit. |
| [damaged-replica-names-leader](damaged-replica-names-leader.md) | A node whose replica was stopped as damaged kept naming that replica's last leader in `CLUSTER SLOTS` until the replacement had a copy, and now goes by the map. |
| [damaged-source](damaged-source.md) | With one node `WAITING` and one `DAMAGED`, adding nodes and decommissioning stopped the shards that the damaged node led, and `decommission` never returned. |
| [damaged-table-stays](damaged-table-stays.md) | In an engine of under 8 MiB, a damaged table outlived the replica that was rebuilt for it, and stopped its successor too. |
| [damaged-while-refilled](damaged-while-refilled.md) | A node whose new disk was damaged while it was being filled waited for a majority that its own unfinished learners denied it, so every shard stayed at two copies. |
| [decommissioned-quarantine](decommissioned-quarantine.md) | A decommissioned node said that its directory could be deleted although files in its quarantine had not been compared with the forks, and it now names them instead. |
| [early-deletion](early-deletion.md) | This lead is ruled out: files in quarantine go early only when a majority of every shard holds all that they held. |
| [empty-log-file](empty-log-file.md) | A crash that left the newest log file without a header made a later start call the disk damaged, and hid that file's writes from `salvage`, but both now read it. |
| [empty-node-damaged](empty-node-damaged.md) | A node that had given up its last replica could refuse its own sound files at the next start, because a compaction had made its engine look as if it had lost a table. |
| [expired-keys-eat-the-reserve](expired-keys-eat-the-reserve.md) | Each expiry leaves a record while history is on, and those are now rationed once the reserve is short. |
| [expiries-eat-the-reserve](expiries-eat-the-reserve.md) | Writes that add no data still add history and rows of expiry, and a full shard now rations those as it does receipts. |
| [expiries-outrun-the-pace](expiries-outrun-the-pace.md) | The pace of the sweep left two gaps, and a full disk now holds back all of its shards by what it has logged. |
| [failed-copy-is-installed](failed-copy-is-installed.md) | A copy whose last chunk met damage was installed without it, and then emptied its shard on every node, but the engine now counts the chunks. |
| [failed-directory-sync](failed-directory-sync.md) | A failed sync of the log's directory made the node abort and blame a bug, and it now exits with advice, as it does after any other failed sync. |
| [failed-manifest-sync](failed-manifest-sync.md) | After a failed sync of its manifest, a change of options made RocksDB delete files that the manifest listed. |
| [failed-probe](failed-probe.md) | If opening `CURRENT` failed at one moment of a start, the node called its healthy disk damaged, and it now stops with an I/O error. |
| [filler-takes-the-ballast](filler-takes-the-ballast.md) | The scenario `full-disk` could take a node's ballast in its first filling, and then demanded reads from shards whose logs had stopped. |
| [flipped-log-header](flipped-log-header.md) | Eight bytes of a log file's header have no checksum, and one flipped bit there made the node abort or use gigabytes at every start, but now counts as damage. |
| [full-beside-empty](full-beside-empty.md) | A leader counted on a follower that had no rows, so its full follower declined every entry and even deletes waited, and it now counts such a follower as missing. |
| [full-disks-refuse-deletes](full-disks-refuse-deletes.md) | The first ration of history took no account of the reserve, and it now applies only when the reserve is short or unknown. |
| [full-follower-ahead](full-follower-ahead.md) | A late offer of a smaller snapshot made a full follower delete its rows although its log had since become the best of the followers', so it now keeps them if its log goes beyond the snapshot. |
| [full-follower-wiped](full-follower-wiped.md) | A follower on a full disk gave up its rows for a smaller snapshot and then had no room to fetch it, so its shard stopped when one more node failed. |
| [full-manifest-sync](full-manifest-sync.md) | RocksDB hid a failed sync of its manifest behind an earlier want of space, so a change of options let it delete files that the manifest listed. |
| [late-quarantine-alarm](late-quarantine-alarm.md) | Files in quarantine were compared with the forks only when they would have been deleted, so they are now compared as soon as every shard has a majority. |
| [leaked-log-files](leaked-log-files.md) | Purged log files that lay before a gap in the numbers were never deleted after a kill, and a start now deletes them once the log has proved whole. |
| [lifetimes-exhaust-followers](lifetimes-exhaust-followers.md) | A leader with room did not know how much reserve its followers had left, and they now tell it. |
| [lifetimes-rewrite-values](lifetimes-rewrite-values.md) | The first ration of lifetimes missed that a short value is written again with its expiry time, and that is now charged. |
| [mass-expiry-eats-the-reserve](mass-expiry-eats-the-reserve.md) | Without history nothing limited the sweep, and a full shard now deletes at most 500 small keys a second. |
| [no-descriptors](no-descriptors.md) | Clients got three quarters of the limit on open files, whatever the rest of the node held, so the log could fail to open its next file. |
| [overlooked-log-file](overlooked-log-file.md) | If asking for a log file's status failed at a start, the node went on without that file, and called its disk damaged or lost its last write, but it now stops with an I/O error. |
| [parallel-commit-not-migrated](parallel-commit-not-migrated.md) | This bug is open: a node of `dffd4bf` that crashed with a parallel commit unfinished must run that release once more before it is upgraded. |
| [power-cut-reused-log-file](power-cut-reused-log-file.md) | A file was overwritten before its new name was durable, so the next start called the directory damaged, and the folder is now synced first. |
| [quota-stops-nodes](quota-stops-nodes.md) | RocksDB stopped for good when a quota ran out, and it now takes that for a full disk. |
| [rolling-upgrade-strands-node](rolling-upgrade-strands-node.md) | A node now migrates nothing while a peer runs an earlier release. |
| [salvage-drops-sound-writes](salvage-drops-sound-writes.md) | `salvage` ended a shard's log at its first damaged entry, and no command could read the sound writes after it, which it now lists. |
| [salvage-withholds-sound-writes](salvage-withholds-sound-writes.md) | This bug is open: if a shard's last copy has a damaged log, the sound writes after the damage are only listed. |
| [scrub-misses-its-period](scrub-misses-its-period.md) | The scrub was charged for whole names, of which tables store only a part, so a pass over collections outlasted its period. |
| [scrub-skips-table-ends](scrub-skips-table-ends.md) | Damage to a table's footer or to the manifest went unseen until the next start, so it could gather on every replica. |
| [stalled-disk-hang](stalled-disk-hang.md) | Measuring the disk takes the engine's lock, and both `INFO` and the main thread measured it for themselves. |
| [stalled-disk-read](stalled-disk-read.md) | RocksDB wrote to its own log file with its mutex held, and a worker's look into the engine's caches may need that mutex. |
| [torn-manifest-batch](torn-manifest-batch.md) | A volume that filled between two records of the manifest let a change of options delete the files that the first one listed. |
| [failed-reclaim](failed-reclaim.md) | If the compaction that followed a deletion on a full disk found no space, it was not tried again, and it now stays owed until it succeeds. |
| [salvage-empties-new-shard](salvage-empties-new-shard.md) | Damage to a split's copy in the only log left the new shard's sound keys neither served nor listed, and `salvage` now lists them. |
| [salvage-listing-fills-disk](salvage-listing-fills-disk.md) | `salvage` failed and left the disk full if its listing did not fit, and now it succeeds and says how to get the listing elsewhere. |
| [deletes-eat-the-reserve](deletes-eat-the-reserve.md) | Deleting sets took the whole reserve of full disks before it freed anything, and deletes now wait until earlier ones have been compacted. |
| [expiry-crawls-on-nearly-full-disk](expiry-crawls-on-nearly-full-disk.md) | The ration of deletes slowed the expiry of sets on a disk that was 65% used, and it now applies only on full disks and charges what is logged. |
| [flushall-eats-the-reserve](flushall-eats-the-reserve.md) | A `FLUSHALL` of small hashes logged more than the reserve of small disks, and a full shard now deletes each of them by one change. |
| [deletions-counted-in-rows](deletions-counted-in-rows.md) | Thirty small sets made a node rewrite its engine again and again, while large values that were most of its data gave nothing back, and now a deletion counts for the bytes that it frees. |
| [deleted-rows-slow-scans](deleted-rows-slow-scans.md) | A page of `SCAN` and each poll of the index of expiries passed every deleted row in their way, and now the poll has an end and such rows are compacted away. |
| [unit-kills-cold-reads](unit-kills-cold-reads.md) | A child process now tries `cachestat` before the node relies on it, and the unit makes an unknown call fail instead of killing. |
