# A reply deep in a pipeline can come late

A command more than 128 requests deep in a pipeline was given a whole new deadline, and so could be answered 2.6 seconds after the command before it and over 3 after it was read. It [now has only 1.1 seconds at the head](../../decisions/time-at-the-head.md), except in a bulk load, whose input counts as unread. The rest of this entry is from before that.

**How it showed.** In simulator seed 590013592, at an earlier commit, a reply took 3.011 seconds under repeated partitions. No answer was wrong. That seed has not been traced, and the test is built from the rule below.

**The cause.** After 128 successes in a row, the commands behind them [count as read](../../../core/redis/src/session/arrivals.rs) when that run began. If its first command took 1.9 seconds, and a later one then waits 2 for a lost shard, that one is answered 3.9 seconds after it was read.

**A seed that has been traced.** In seed 810058262 an `HSET` is read at 6.42 s behind 240 unanswered commands, while a node is paused. A disk then fills up. From 7.76 s, 128 requests in a row are answered within 0.17 seconds, nearly all with `disk full`, which does not count as a failure.
So the `HSET` counts as read at 7.76 s. A partition holds up a batch before it for 0.58 seconds, and it commits and is answered at 9.45 s, which is 1.69 seconds into its deadline and 3.03 after it was read.
Counting `disk full` as a failure in `Session::respond` should end such a run, and is the first thing to try. It would not help behind true successes, and it has not been tried.

**Why it is open.** The same rule keeps a long pipeline from being refused while it is being served, and [too little of it](deep-pipelines.md) is a bug as well.
A command that the node has read cannot have both more time and an answer within 3 seconds. Leaving it in the socket would give both, and that was tried for the other bug and failed. No further fix has been tried.

**The test** is `expected_failure_a_command_behind_a_run_of_successes_is_answered_within_3_seconds_of_being_read`. It shows the same rule at work as seed 810058262 did at `fd0a86f8`.
