# An import did not notice that its copy had been lost

`recover` took shards back during `import --follow`, which still exited with 0.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** The cluster had an old wallet, a deleted sword and none of 100 new keys, and the import said that it had every key.

**The cause.** After its first round the import compares only the keys that Redis announces.

**The fix.** `INFO` has a `rebuild_id`, which changes whenever a group is rebuilt. The import fails if it differs at the end. `status` could not serve, since it needs an admin, and a second pass over all keys would lengthen the switch.

**The test.** `tools/defects/import_outlives_recovery.py`.

**Wrong guesses.** None.

**The cost.** A `trust-disk` that loses nothing can fail an import too. A node of 0.2.0 has no such field, so there the import [exits with 3](import-into-last-release.md).
