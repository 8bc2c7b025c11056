# An upgraded node refused two more kinds of resend

A committed ID got an error after an upgrade if its block loaded a source with a zero byte, or if its script named `arg` beside 200 locals.

**Who found it.** An independent model's test of the fixes to the bounds on scripts.

**How it showed.** The previous release committed both requests. Their resends got `EXECABORT` and `ERR`, which say that they had no effect.

**The cause.** `SCRIPT LOAD` refused such a source as it was queued, before the ID was looked at. And declaring `arg` adds a local, for which a function may have no room.

**The fix.** `SCRIPT LOAD` defers that refusal as `EVAL` does. A source that does not compile with `arg` declared is compiled without it, as in the previous release.

**The test.** `tools/defects/upgrade_refuses_resent_load.py`, which takes the previous release as its second argument, and otherwise uses fenced IDs.

**Wrong guesses.** None.

**The cost.** In a block, such a `SCRIPT LOAD` is queued, and `EXEC` gives the error. A faulty source that uses `arg` is compiled twice.
