# An import fails when a replica needs a full copy

This bug is open: the import says that the replica was replaced, and must be run again.

**Who found it.** An independent model's test of [the fix for replaced replicas](import-replica-replaced.md).

**How it showed.** In `tools/defects/import_fails_on_resync.py`, three seconds apart and 3 MB of writes were enough. `f4bd482c` passes.

**The cause,** as read from the code. The master's report is the same for a new replica at that address.

**No fix has been tried.** That fix stays, since lost writes are worse.

**The test** is the script, which is expected to fail.
