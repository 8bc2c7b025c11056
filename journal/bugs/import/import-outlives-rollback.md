# An import did not notice that the cluster had gone back to older disks

Every node was started on a snapshot of its volume during `import --follow`, which still exited with 0.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** The cluster lacked all 101 keys that had been copied, and the import said that it had every key.

**The cause.** After its first round the import compares only the keys that Redis announces, and `rebuild_id` stays the same on older disks.

**The fix.** Between its copy and its verification, each round fences a new ID with `OUTCOME`, and then asks whether the last such bookmark is still there. The import asks once more at its end.
A return to older disks before a round's bookmark is left either takes the last bookmark, or takes only writes that the round then verifies. A later one that takes any write takes the bookmark too. That assumes that the disks show one moment of the cluster, so `--accept-partial-transactions` voids it.
No round verifies what `--delete` has deleted, so a pass that deletes something is followed by a bookmark and a second pass.

**The test.** `tools/defects/import_outlives_rollback.py`, whose control requires that a mere restart of every node fails nothing. No test goes back to the middle of the deletions.

**Wrong guesses.** These were judged on paper. A feed's cursor needs history, and a backup's seals need an admin. A key of the import's own would stay behind after a failure. The IDs of its blocks can be retired during a long import. A full comparison after any restart would lengthen the switch, and miss deleted keys that have come back.

**The cost.** Each round that has changes makes one more write and one more read, at most five times a second, and `RETENTION` never retires those outcomes. `--delete` lists the cluster's keys twice if it deletes any.
