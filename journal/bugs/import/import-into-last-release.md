# An import into nodes of 0.2.0 did not notice a recovery

The [check for rebuilt shards](import-outlives-recovery.md) was skipped if a node had no `rebuild_id`.

**Who found it.** An independent model's test of the operator's tools, by reading the code.

**How it showed.** With nodes of 0.2.0 and a `recover` during `import --follow`, all 102 keys differed, and the import exited with 0.

**The cause.** A missing answer was taken for no change.

**The fix.** The import finishes, says what it cannot know, and exits with 3, as it does for [a replica that cannot be asked](../../decisions/import-evidence.md#counting-links). Its [bookmarks](import-outlives-rollback.md) cannot serve here, since a recovery may take back only other shards than theirs.

**The test.** `tools/defects/import_into_last_release.py`, which needs the last release's binary. `make test` runs `only_two_equal_answers_show_that_no_shard_was_rebuilt`.

**The cost.** A sound import exits with 3 if it asks a node that has yet to be upgraded.
