# A node that is cut off can end a connection within a pipeline

A pipeline that looked like many callers was cut short by a node that was cut off, and one that the network interrupts for a second still is.

**Who found it.** A review of the journal, and the developer who replaced [the rule for hanging up](../../decisions/hanging-up.md).

**How it showed.** In a test, `INCR`s that arrive one at a time had their connection ended. A client that resends its whole pipeline would repeat those that had committed before the cut.

**The cause.** The node judged by the shape of the input that its client resends only what was unanswered.

**The fix.** A connection that is still sending is ended only if that rule allows it.

**The test** is `a_pipeline_that_only_looks_like_many_callers_is_not_cut_short`.

**The cost.** A busy shared connection that [names no known library](callers-stay-on-cut-off-node.md) stays on such a node until it falls quiet.

**What is open.** A quiet second still ends any connection. A client that has sent all of its pipeline, and one whose next segment is a second late, have shown the node the same bytes.
The first must be sent away, or it [never reaches the shards that serve](stuck-on-cut-off-node.md). So the second is sent away too, and may repeat its writes. `expected_failure_nor_is_one_that_the_network_interrupts` shows that.
