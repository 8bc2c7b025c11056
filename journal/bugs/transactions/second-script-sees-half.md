# A second script failed on a torn read

A script that failed in its session was blamed without any check of what it had read, so an ID could be aborted for a state that never existed.

**Who found it.** An independent model's test of locks.

**How it showed.** Ann always had 100 coins, yet a tenth of the requests with two scripts saw 0 or 200.

**The cause.** Each script reads a snapshot of its own. A failed script added only its error to the transaction. The first script's reads were checked by value, and had changed and changed back. A command that failed as it was compiled after a script had the same flaw, since only versions were checked there, and a script's reads have none.

**The fix.** A failed script adds its steps and their checks before its error, as it does at a leader. A command that fails after a script stands only if no key that a script looked at has been written since. In a `SNAPSHOT`, where a failed script's block said that only keys can be read, it gives the script's error.

**The test.** `tools/defects/second_script_sees_half.py`, and in the simulator's `scenarios/scripts`, `a_second_script_fails_only_on_the_snapshot_of_the_first` and `a_command_after_a_script_fails_only_if_what_the_script_read_is_unchanged`.

**Wrong guesses.** A script that fails was thought to need no proof, because all that it saw is true of one moment. That holds only if it is alone.

**The cost.** A block whose script fails in its session locks the keys of that script for one attempt.
