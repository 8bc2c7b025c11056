# Deep pipelines are refused while they are being served

This bug is open: a connection that gets fewer than 256 commits in two seconds has its whole pipeline refused, although its commands are succeeding.

**How it showed.** In `tools/defects/deep_pipelines.py`, 32 connections each pipeline 500 transactions on the same two keys. 10,373 were refused that should still have counted as unread.

**The cause.** Commands were given more time only after a whole run of 128 successes, and then only from when that run began.

**The fix that was undone.** The session remembered its last 128 answers, and a command's time ran from the last success that was 128 or more requests ahead of it. The script then passed.
But four of the simulator's first 2,000 seeds got a reply 3.0 to 3.5 seconds after the node had read its command. A refusal has no effect and can be sent again, while a late reply breaks a promise, so the fix was undone.

**What is left to try.** Commands that cannot be answered in time should stay in the socket, so that the node has not read them.

**The tests.** `a_command_far_behind_the_last_success_has_all_its_time_however_few_have_succeeded` is an expected failure, as is the script. `a_success_now_and_then_does_not_keep_a_failing_queue_waiting` guards the limit.

**Wrong guesses.** If every success gave more time, a queue with one success among many failures could wait for minutes.
