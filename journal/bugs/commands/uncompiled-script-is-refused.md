# A leader sent away a script that it had no time to compile

A script on one key was sent to its session when its leader had compiled too much in that turn, and failed there.

**Who found it.** An independent model's test of the bounds on scripts.

**How it showed.** A block of 24 loaded scripts of 15 KB got `ERR script waited for too many replies` on an idle cluster. A `TXN` of 900 different tiny scripts failed too.

**The cause.** The leader took the lack of time in the turn for a costly script. A session allows only about 150 dependent commands.

**The fix.** A script that was not begun takes no work. The leader knows it by that, and tries the request again in a later turn.

**The test.** `tools/defects/uncompiled_script_is_refused.py`, and `a_script_that_the_turn_has_no_time_to_begin_waits_at_its_leader`.

**Wrong guesses.** None.

**The cost.** None.
