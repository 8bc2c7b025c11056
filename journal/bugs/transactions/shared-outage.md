# Commands for a lost shard got their neighbours refused

A shared connection whose callers kept resending for a lost shard was taken to be overloaded, and then refused the commands for healthy shards too.

**How it showed.** With four shards of ten lost, a fifth of the commands for the others got nothing but `OVERLOADED`. `tools/defects/shared_outage.py` shows it.

**The causes.** A session compares what it is offered with what it serves, and meant to leave out what fails for want of a shard. It left out one command for each response, but one response can fail a whole batch.
Once overloaded, it also sized its pipeline by the commands that it served. Those for a lost shard take their place there too, for about 30 ms, so the pipeline stayed too short and the refusals never ended.

**The fix.** Every command that fails for want of a shard counts as dealt with, both in the comparison and in the pipeline's length.

**The tests.** `commands_for_a_lost_shard_get_no_others_refused_when_they_leave_a_batch_together` and `commands_for_a_lost_shard_do_not_keep_an_overload_going`.

**Wrong guesses.** Keeping batches within a shard did not cure it. Mending the count alone passed twenty runs of 21, since a passing hiccup could still begin an overload that never ended.

**The cost.** None is known.
