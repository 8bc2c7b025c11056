# A long pipeline kept its extra time after a failure

The commands behind a prompt failure kept the time that earlier successes had won, so one was answered after 3 seconds, and a failure now takes that time back.

**How it showed.** Seed 1635 broke `Answered` at the commit `7a3177ba`: a block was answered 3.08 seconds after it was read, and 0.1 seconds after the reply before it. It was one of 476 statements on its connection, and followed an `UNAVAILABLE` by 0.4 seconds.

**The cause.** A failure stopped a pipeline from winning more [time at the head](../../decisions/time-at-the-head.md), but left it what it had won. A slow failure uses that up, and this one took a millisecond.

**The fix.** That time is [kept apart](../../../core/redis/src/session/arrivals.rs), and any failure takes it back. So is the time that a pipeline wins as a bulk load only because 16 KiB of it wait unparsed, which here was a few hundred statements. A load that is far ahead, or that has over 1,000 commands queued, keeps what its runs have won, since [one refusal must not end it](one-refusal-ends-slow-load.md).

**The tests** are `a_prompt_failure_ends_a_long_pipelines_moment_at_the_head` and `a_prompt_failure_takes_back_what_a_backlog_has_won_but_not_what_a_load_has`.

**Wrong guesses.** Taking back only the moment at the head left the reply at 3.04 seconds, because the pipeline also passed for a bulk load.

**The cost.** After one prompt refusal, such a pipeline has every command refused that was read over 2 seconds before. They used to go on for up to 2 seconds more.

**What remains.** A long pipeline that only succeeds still takes as long as it needs, which the guarantee allows and the simulator's check does not. Another seed [can meet that](late-refusal-behind-successes.md).
