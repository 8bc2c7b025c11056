# A node that had been suspended gave keys too short a life

A write that sets an expiry now waits until another node has confirmed the time, and is refused if its lifetime counts from too early.

**How it showed.** In `tools/defects/clock_stopped_expiry.py`, a node is suspended for 20 seconds with both of its clocks stopped. It then acknowledged `SET ... EX 10`, and the key was gone at once.

**The cause.** A node carries its [readings of other clocks](clock-retention.md) forward by its monotonic clock. Until the next reading they all agreed with its own.

**The fix.** Nothing inside such a node shows that it has slept, so only a question that is sent after the command came can tell. The worker [holds the write](../../../core/node/src/lifetime_check.rs) and asks its witnesses for the time.
The write goes on once one of them is no more than a quarter of a second ahead of the time that it was dated by. If most clocks are further ahead, or none answers, it gets `UNAVAILABLE` and has no effect.
A command that was dated before the node learnt the time, and had to read first, is judged by the old time.

**The tests.** `no_lifetime_counts_from_before_a_node_was_suspended_with_all_of_its_clocks` and `a_lifetime_can_be_set_although_the_only_other_clock_is_wrong`.

**Wrong guesses.** Sending the lifetime to the leader as a duration only moves the bug, since the leader can be suspended too, and a step must do the same when its intent is resolved.
Refusing a key that is overdue at birth misses every suspension that is shorter than the lifetime.

**The cost.** A write that sets an expiry takes one more round trip between nodes. Each turn that has such writes sends a question to two to four nodes. No message has a new form, but coordinators now ask the time too.
A suspension of less than a quarter of a second, plus that round trip, still shortens a lifetime by its length, as the allowance for drift already could. `TTL` is [now held too](clock-stopped-read.md).
