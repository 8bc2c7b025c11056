# A node in its hold-down shielded another that was slow

A node that was well again still counted as its copyset's one slow node, so a second that became slow kept its leaders for up to five minutes.

**How it showed.** In [a run on real nodes](overload-detection.md#what-still-fails-and-why), one node stuttered, and another was then delayed and kept its leaders.

**The cause.** Only a minority may be called slow, and a slow node judges nobody. Both rules also applied during the hold-down, which doubles with each relapse, up to 300 seconds.

**The fix.** A node that no neighbour suspects any longer judges its neighbours during its hold-down. If it comes to suspect one, it ends the hold-down at once, and the other can then be found slow. It does so [only once in ten minutes](bug-circling-leaders.md).

**The test** is `a_node_that_is_well_again_ends_its_hold_down_when_another_becomes_slow`.

**Wrong guesses.** None.

**The cost.** A node that is slow only under load may get leaders back sooner, if a neighbour is slow meanwhile.

**What is still open.** Neighbours go on suspecting a node for five seconds after it gets well, and until then it cannot be told from one that is slow now and then. A second node that becomes slow in that time keeps its leaders for longer than the promised 5 seconds.
Its shards go on serving. `a_node_that_becomes_slow_just_as_another_gets_well_is_found_within_five_seconds` is an expected failure.
