# A loaded script that did not compile used up its ID

An `EVALSHA` of a script that the previous release had loaded, and that this one refuses, aborted its ID for ever.

**Who found it.** An independent model's test of the fixes to the bounds on scripts.

**How it showed.** A source that ended in a zero byte was loaded before an upgrade, and called in a `TXN` with one key after it. The mended script could not be sent under that ID.

**The cause.** A script found by its SHA is first compiled at its leader, which took the compiler's refusal for an error of the run.

**The fix.** The leader sends such a script back to its session, which looks for the ID's outcome and otherwise gives the compiler's error.

**The test.** `a_script_that_does_not_compile_has_no_error_for_an_id_to_keep` in `core/redis/src/commands/scripts/calls.rs`. Only the previous release can load such a script, so CI has no test with processes.

**Wrong guesses.** Screening each source that is found by its SHA was suggested. It would go through the source at every call, and miss the other ways of failing to compile.

**The cost.** None.
