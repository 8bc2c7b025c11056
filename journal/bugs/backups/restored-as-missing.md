# A key was restored as missing while the disk was full

A test once found a restored key missing on a full disk. No way was found for a restore to lose one, and the test had not checked that its own writes were taken.

**How it showed.** A process test failed once, shortly before `dffd4bf`, while other work had filled the test machine's disk. It passed eight times afterwards. Its output was not kept, so which key it missed is not known.

**The likely cause.** At that commit, `a_backup_taken_under_load_is_restored_into_a_cluster_of_another_size` sent `SADD guild`, `PEXPIREAT` and `SET` in a row, and 40 `HSET`s, and checked none of the replies. It sent them again only if the last of a row was refused.
A full disk answers `UNAVAILABLE disk full`. If it refused the `SADD` and took the `SET`, the key never existed, and the test then looked for it in the restored cluster. Commit 247516a6 made the test check each reply. This is inferred, since the failure cannot be replayed.

**What was ruled out by reading.**

- A shard on full disks leaves the old values out of its records, and a restore never reads those. Rolling forward uses only the new values.
- A shard that is being filled answers `Full`, which ends the command with an error, and it serves nobody until it is finished.
- Before a shard opens, it reads its keys back from the engine and compares their number with the command's, so a lost batch would keep it shut.
- A backup's manifest is written after the files that it names, and each file has a checksum.

**What was ruled out by trying.** The script `restore_on_full_disk` fills three volumes in turn: the source's, down to its reserve and then to the last byte, under writes, deletes and a continuous backup; that of a second backup; and the target's in the middle of each restore, after which the target is killed.
Some commands failed, as they should. No read of a half-restored node gave a wrong value, and both backups then restored all 3,000 keys as they had been acknowledged, in three runs of three. A fourth run, after a review had listed the case again, lost nothing either.

**Wrong guesses.** The first script restored 24 MB, which was over before the volume had filled. It says so as a failure of its set-up, and restores 90 MB.
It also took a rise in the volume's use for the start of the restore. On a busy machine the ballast could cause that first, and the script then read an empty cluster and called its keys missing. In each of seven such failures the log held only a few KiB. It now waits for the log to grow.
