# An import failed when a replica needed a full copy

An import took a replica that returned with a full copy for a new one, and it now knows each by its run.

**Who found it.** An independent model's test of [the fix for replaced replicas](import-replica-replaced.md).

**How it showed.** Three seconds apart and 3 MB of writes were enough. `f4bd482c` passes.

**The cause.** The master's report is the same for a new replica at that address.

**The fix.** The import [counts links](../../decisions/import-evidence.md#counting-links), and the replica itself says that it has made a new one.

**The test.** `tools/defects/import_fails_on_resync.py`.

**What is left.** The import still fails if it cannot ask the replica, or does not see one of its links. It then cannot rule out that another replica came and was promoted.
