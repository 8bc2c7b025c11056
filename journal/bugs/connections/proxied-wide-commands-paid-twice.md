# A proxied pipeline of wide commands is hung up on and repeated

This bug is open: a pipeline whose every command is one TLS record passes for many callers after a standstill.

**Who found it.** An independent model's test of [the fix for proxied pipelines](proxied-pipeline-paid-twice.md).

**How it showed.** In `tools/defects/proxied_wide_commands_paid_twice.py`, stock redis-py made 38 of 320 writes twice, with no error. `f4bd482c` passes.

**The cause,** as read from the code. An arrival of one command earns credit, whatever its size.

**No fix has been tried.** Giving it none would bring back [refusals for hours](stale-for-hours.md). The shape of input cannot tell the two apart, so the hang-up needs other evidence, or must go.

**The test** is the script, which is expected to fail.
