# A request with over 4 MiB of different scripts was never served

A `TXN` that called more different scripts than a thread kept compiled got `OVERLOADED` every time.

**Who found it.** An independent model's test of the bounds on scripts.

**How it showed.** A `TXN` of 100 loaded scripts of 60 KB was refused on an idle cluster, with no effect. The previous release committed it.

**The cause.** A request's scripts run from the top in one turn. A turn compiles 256 KiB, and a thread dropped all of its compiled scripts at 4 MiB.

**The fix.** At 4 MiB a thread drops only the scripts that the present turn has not used, and it keeps up to 8 MiB of the others. A block or a `TXN` that calls more gets an error that names that limit, and leaves its ID unused.

**The test.** `tools/defects/txn_outgrows_compiled_scripts.py`, `a_working_set_that_is_used_from_the_top_in_each_turn_is_compiled_once_and_no_more_is_kept` and `more_scripts_than_a_thread_keeps_get_an_error_that_names_the_limit_and_leaves_the_id_unused`.

**Wrong guesses.** That a leader could go on from where it was. On a busy key every script must run again in the last turn, so all must be compiled then.

**The cost.** A thread that has served such a request can hold 4 MiB more, until it next compiles a script. `f4bd482c` had no such limit.
