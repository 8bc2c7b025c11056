# A proxied pipeline of wide commands was hung up on and repeated

A pipeline whose every command was one TLS record passed for many callers after a standstill.

**Who found it.** An independent model's test of [the fix for proxied pipelines](proxied-pipeline-paid-twice.md).

**How it showed.** In `tools/defects/proxied_wide_commands_paid_twice.py`, stock redis-py made 38 of 320 writes twice, with no error. `f4bd482c` passes.

**The cause.** An arrival of one command counted as a sign of many callers, whatever its size.

**The fix.** All such signs are gone. After a standstill, a node [never hangs up on redis-py](../../decisions/hanging-up.md) once it has begun a write without an ID.

**The tests** are the script and `a_client_that_could_repeat_a_write_is_never_hung_up_on_however_its_input_comes`.

**The cost** is [that of the rule](stale-until-quiet.md).
