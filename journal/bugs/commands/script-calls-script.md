# A script that called a script ended its node

A script that called `EVAL` or `EVALSHA` panicked its leader, and then the next leader.

**Who found it.** An independent model's test of rights.

**How it showed.** One `EVAL_RO` from a read-only user ended two of three nodes.

**The cause.** The list of what a script may not call had `SCRIPT`, but not the four forms of `EVAL`. `EVAL` borrowed the interpreter a second time, and `EVALSHA` was deferred with no question.

**The fix.** A script may call no command that runs or names a script. Blocks use the same test to find their scripts.

**The test.** `tools/defects/script_calls_script.py`, and in the simulator's `scenarios/scripts`, `every_command_can_be_called_from_a_script_on_both_routes`, which tries each command of the table with 13 shapes of arguments.

**Wrong guesses.** None. No other command panicked.

**The cost.** None.
