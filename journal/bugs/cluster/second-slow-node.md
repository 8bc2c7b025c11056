# A node in its hold-down shielded another that was slow

A node that was well again still counted as its copyset's one slow node, so a second that became slow kept its leaders for up to five minutes.

**How it showed.** In [a run on real nodes](../../decisions/overload-detection.md#what-still-fails-and-why), one node stuttered, and another was then delayed and kept its leaders.

**The cause.** Only a minority may be called slow, and a slow node judges nobody. Both rules also applied during the hold-down, which doubles with each relapse, up to 300 seconds.

**The fix.** A node that no neighbour suspects any longer judges its neighbours during its hold-down. If it comes to suspect one, it ends the hold-down at once, and the other can then be found slow. The neighbour may be slow from its load, so it does that [only a few times](circling-leaders.md).

**The test** is `a_node_that_is_well_again_ends_its_hold_down_when_another_becomes_slow`.

**Wrong guesses.** None.

**The cost.** A node that is slow only under load may get leaders back sooner, if a neighbour is slow meanwhile.

**A second fix.** Neighbours went on suspecting a node for five seconds after it got well, so a second that became slow in that time kept its leaders for longer than the promised 5 seconds.

- When no more nodes may be called slow and another deserves it, a neighbour drops its suspicion of one that has been on time for three periods. A delay must really have shrunk, and a narrow link is not let off.
- A slow node keeps measuring its neighbours, though it accuses none. It can then make way as soon as too few suspect it. The newly slow neighbour's word alone no longer holds it back.
- A test of bandwidth no longer hides a delay that the period's unpadded pings show. Without this, a node that was only 40 ms late was still found too late.

The tests are `a_node_that_becomes_slow_just_as_another_gets_well_is_found_within_five_seconds` and `a_second_slow_node_is_found_in_time_however_slightly_and_whenever_it_is_late`.
The cost is that a node which is slow only now and then may get leaders back sooner, from one that is slow all the time. No format changed, and it was not run on real nodes.
