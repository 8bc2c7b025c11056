# A script succeeded although its RENAME had failed

A lone script across shards that wrote nothing was answered without a check of the calls that it had not waited for.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** Eight players were each told that they had claimed one sword, and each published the news.

**The cause.** A call whose reply is dropped is left for the commit to check. A `RENAME` with no source leaves only a guard, so the script had no write, and no commit. A script that raised an error after such a call also gave its own error in place of the call's.

**The fix.** A call is not waited for only if it has a step that writes. A script that ends with an error first reads the outputs of the calls that may have failed before it, unless its user may not read their keys.

**The test.** `tools/defects/failed_rename_succeeds.py`, and in the simulator's `scenarios/scripts`, `a_call_that_is_not_waited_for_fails_its_script_as_at_a_leader`.

**Wrong guesses.** None.

**The cost.** One more read for a script that fails after such a call.
