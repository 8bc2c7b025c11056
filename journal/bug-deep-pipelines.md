# Deep pipelines were refused while they were being served

A connection that got fewer than 256 commits in two seconds had its whole pipeline refused, although its commands were succeeding.

**How it showed.** In `tools/defects/deep_pipelines.py`, 32 connections each pipeline 500 transactions on the same two keys. 10,373 were refused that should still have counted as unread.

**The cause.** Commands were given more time only after a whole run of 128 successes, and then only from when that run began.

**The fix.** The [session](../core/redis/src/session/arrivals.rs) remembers its last 128 answers. A command's time runs from the last success that was 128 or more requests ahead of it, as the documents say.
Successes between two failures count only if they make a whole run, so a queue that mostly fails is still answered in time.

**The tests** are `a_command_far_behind_the_last_success_has_all_its_time_however_few_have_succeeded`, and `a_success_now_and_then_does_not_keep_a_failing_queue_waiting`, which guards the limit.

**Wrong guesses.** If every success gave more time, a queue with one success among many failures could wait for minutes.

**The cost.** A busy connection holds up to 4 KiB more. A connection that gets fewer than 128 commits in two seconds still has commands refused, since their time runs out.
