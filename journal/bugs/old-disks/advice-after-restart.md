# Status advised trusting a disk that was proved old

After a restart, `status` could name a disk that was proved old as the one to trust, so each replica now reports that it was rolled back, and such a disk is named last and is called old.

**How it showed.** In `tools/defects/advice_after_restart.py`, one node is down, and the other two reboot after one has proved the other old. The nodes' random names decided which of them `status` named.

**The cause.** `status` [put last](proved-old-witness.md) a disk that the running process had found bad. The replicas' records remember the proof, but their reports did not tell it.

**The fix.** A replica's report says whether it was rolled back or has moved. If only old disks wait, `status` says `KNOWN TO BE OLD`, advises putting back the right disk or bringing back the missing node, and says what `trust-disk` would lose.

**The tests.** `a_disk_that_is_known_to_be_old_is_the_last_that_status_names_and_is_then_called_old` in the placement crate.

**The wrong guess** was that the order was enough. The old disk is the only one that waits until the other has waited for a second and a half, and whenever the other is down.

**The cost.** One byte in each replica's report.
