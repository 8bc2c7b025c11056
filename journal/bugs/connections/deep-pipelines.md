# Deep pipelines are refused while they are being served

A connection that got fewer than 256 commits in two seconds had its whole pipeline refused, although its commands were succeeding. A command in a long pipeline [now has 1.1 seconds at the head](../../decisions/time-at-the-head.md), unless a resend of that pipeline could repeat a write. The rest of this entry is from before that.

**How it showed.** In `tools/defects/deep_pipelines.py`, 32 connections each pipeline 500 transactions on the same two keys. 10,373 were refused that should still have counted as unread.

**The cause.** Commands were given more time only after a whole run of 128 successes, and then only from when that run began.

**The fix that was undone.** The session remembered its last 128 answers, and a command's time ran from the last success that was 128 or more requests ahead of it. The script then passed.
But four of the simulator's first 2,000 seeds got a reply 3.0 to 3.5 seconds after the node had read its command. A refusal has no effect and can be sent again, while a late reply breaks a promise, so the fix was undone.

**The second fix that failed** left the commands in the socket. A session read 2 KiB at a time, and nothing while 64 commands with IDs were waiting for their keys, unless its connection was known to be shared. The script passed, but two worse things followed, on three nodes that shared four cores.

- Thirty-two pipelines of one `INCR` and 499 such transactions took 12 seconds instead of 2. go-redis gives a pipeline 3 seconds, and then [sends it all again](resent-pipeline.md), so the `INCR` would be repeated. A node cannot make an exception for a write that it has not read.
- A connection is [known to be shared](../../decisions/shared-connection-overload.md) by how its bytes arrive, which cannot be seen while they are left in the socket. One that opened with 300 transactions and then sent 4,000 a second was never found to be overloaded. After 7 seconds its replies came 7 seconds late instead of 0.2, and 76 had committed within a second instead of 1,201.

**The third fix that failed** was the second with guards. A session stopped leaving commands in the socket once it had seen a command without an ID, had had a failure, or was sent more input over 0.1 s after the first.
Three nodes on five cores of a busy machine were given the script's load, and then the same with one `INCR` in each pipeline:

| | the longest pipeline, before and with the fix | refused of 16,000, before and with the fix | pipelines that ran their `INCR` and took over 3 s |
|---|---|---|---|
| no `INCR` | 2.0 and 4.0 s | 15,433 and 14,996 | |
| it is first | 2.0 and 2.0 s | 15,395 and 15,445 | 0 and 0 |
| it follows 150 transactions | 2.0 and 4.0 s | 15,365 and 14,880 | 0 and 32 of 32 |
| it is last | 2.0 and 4.0 s | 15,503 and 14,978 | 0 and 30 of 32 |

The script passed, although nearly as much was refused, since the refusals merely came later. So the script now also requires that most of the load commits. And go-redis would have repeated the `INCR`s of the last column.
Charging the input for its time in the socket would prevent that, but it would refuse commands for healthy shards that lie behind a queue for a lost one, and they are served today. That was argued and not built.

So the extra time must come from the bound of 3 seconds, or from not looking at the input. Either way a pipeline that is now answered within its client's timeout would outlast it. A refusal has no effect, so it stays.

**The tests.** `a_command_far_behind_the_last_success_has_all_its_time_however_few_have_succeeded` is an expected failure, as is the script. `a_success_now_and_then_does_not_keep_a_failing_queue_waiting` guards the limit.
With each connection's first refusal read two seconds late, the old script passed, and the new one fails with 15,373 refused. Its control passes.

**Wrong guesses.** If every success gave more time, a queue with one success among many failures could wait for minutes.
