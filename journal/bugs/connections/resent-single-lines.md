# A very slow pipeline was hung up on and repeated

After a pause, a node hung up on a client that wrote one pipeline a few commands at a time, and that client made its writes twice.

**Who found it.** The developer who fixed [the endless refusals](stale-for-hours.md).

**How it showed.** In `tools/defects/resent_single_lines.py`, twenty `INCR`s come each second, and those from before the pause are made twice.

**The cause.** The client's kernel holds all the refusals, so the node sees the same as from [callers that read theirs](stale-for-hours.md). It must refuse both without end, hang up on both, or [run writes that may have been abandoned](backlog-outlasts-refusal.md).

**The fix.** The shape of the input no longer permits a hang-up. The node asks [what the client could repeat](../../decisions/hanging-up.md), and this one has made an `INCR`.

**The tests** are the script and `a_client_that_could_repeat_a_write_is_never_hung_up_on_however_its_input_comes`.

**Wrong guesses.** A limit on the size of an arrival only moved the line between this bug and the endless refusals.

**The cost.** Some connections are [refused for as long as they are busy](stale-until-quiet.md).
