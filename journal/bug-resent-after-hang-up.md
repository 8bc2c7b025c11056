# Hanging up on a backlog made a client repeat its writes

A node that hung up on a long pipeline after a standstill made its client send the whole of it again, with the writes that had committed.

**How it showed.** In `tools/defects/resent_after_hang_up.py`, a client on a link of 1 Mbit/s pipelines 10,000 `INCR`s, and its node is paused for three seconds. About 1,000 keys were counted twice, and so they were with redis-py 8.2.1, which reported no error.

**The cause.** [The fix for slow backlogs](bug-late-slow-backlog.md) closed any connection that was not quiet 3 seconds after a standstill. But a client that is still sending has read no reply, and repeats all of its pipeline.

**The fix.** A node hangs up only if most of its reads since the standstill have ended a line, as those of a shared connection do and those that TCP cuts from a long pipeline do not. Any other connection has its writes refused until it is quiet, or has sent 16 MiB, which is more than its sockets could have held. That is a judgment and no proof: a long pipeline whose segments all happen to end lines is still hung up on, and its client then does what it would if the node were killed.

**The test.** `a_client_in_the_middle_of_a_long_pipeline_is_not_hung_up_on_nor_refused_for_good`.

**Wrong guesses.** Never hanging up would refuse the writes of a busy shared connection for minutes, since it is never quiet and sends 16 MiB only slowly.

**The cost.** The rest of such a pipeline is refused, up to 16 MiB of it. No format changed.
