# A standby misjudges changes to a `default` that its operator has narrowed

This bug is open: it drops a narrowing whose patterns it cannot compare, and keeps one that the first cluster has undone.

**Who found it.** An independent model's test of [the narrowing of a standby's `default`](standby-ignores-narrowing.md).

**How it showed.** In `tools/defects/standby_misjudges_narrowing.py`, strangers could still write after the promotion. In its variant `freeze` they could not, though both operators allowed it, which `f4bd482c` passes.

**The cause,** as read from the code. `covers` knows only a final `*`, and `Step::Narrow` forgets what the operator had allowed.

**No fix has been tried.** The standby could keep its operator's rules, and compare each backup's with those.

**The test** is the script, which is expected to fail.
