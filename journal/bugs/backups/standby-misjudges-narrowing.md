# A standby misjudged changes to a `default` that its operator had narrowed

It dropped a narrowing whose patterns it could not compare, and kept one that the first cluster had undone. Strangers now get what both operators allow.

**Who found it.** An independent model's test of [the narrowing of a standby's `default`](standby-ignores-narrowing.md).

**How it showed.** In `tools/defects/standby_misjudges_narrowing.py`, strangers could still write after the promotion. In its variant `freeze` they could not, though both operators allowed it, which `f4bd482c` passes.

**The cause.** The follower compared each backup's rules with those in force, and took all of them or none. It did not remember what the operator had allowed.

**The fix.** The first shard keeps the last rules of `default` that no backup gave. The rules to set are one function of those and the backup's, in `shell/cli/src/backup/strangers.rs`, so they no longer depend on the checkpoints in between. It keeps each grant that both sides surely give.

**The tests.** The script, the tests in that file, and `a_default_that_the_operator_has_narrowed_follows_the_backup_within_those_rules`.

**The cost.** Two patterns that overlap, with neither containing the other, leave strangers no keys of either. A standby whose upgrade is not finalized remembers nothing, so its `default` only ever narrows.
