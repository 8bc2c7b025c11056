# A refusal deep in a pipeline can come late

This bug is open: a command that has used most of its time behind successes can be refused over 3 seconds after it was read.

**Who found it.** It is a known limit of the [design](../../decisions/time-at-the-head.md#what-is-left).

**How it shows.** The last command of a long pipeline reaches the head 2.5 seconds after it was read, and its shard does not answer. Its refusal comes after the third second.

**The cause.** A command that reaches the head gets time of its own, so that a long pipeline on busy keys is served.

In a bulk load it gets all of its time again, as in [seed 450001088](../simulator/campaign-on-dea6a004.md).

**Why it is open.** For another half a second, the node cannot tell a lost shard from a commit that takes 0.6 seconds. Release 0.2.0 documents that the second is served.

**The test.** `so_is_one_that_reaches_the_head_with_less_than_a_second_left` is expected to fail.
