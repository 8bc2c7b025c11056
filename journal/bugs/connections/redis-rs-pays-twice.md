# redis-rs repeated a pipeline that a node had cut short

A node that was cut off ended a connection of redis-rs in mid-pipeline, and its cluster client sent the whole pipeline again.

**Who found it.** An independent model's test of the clients.

**How it showed.** Keys were counted twice, with no error.

**The cause.** [The list of libraries that share a connection](callers-stay-on-cut-off-node.md) had redis-rs, to which a pipeline is one request.

**The fix.** It is off that list.

**The test.** `tools/defects/redis_rs_pays_twice.py`, and `a_pipeline_that_only_looks_like_many_callers_is_not_cut_short`.

**Wrong guesses.** That a library which reads while it sends resends only what was unanswered.

**The cost.** A busy connection of redis-rs that has written without an ID stays on such a node.
