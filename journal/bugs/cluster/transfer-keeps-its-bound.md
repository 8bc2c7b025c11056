# A planned transfer can begin before the leader has lowered its bound on reads

This is open. It costs a pause of up to half a second, and no wrong answer.

**The cause.** A leader's last entry before a transfer lowers its read-timestamp bound, so that its successor need not wait for it. If the warm-up runs out, the leader has only until replication's next poll to log that entry. The transfer then begins without it.

In seed 8300649 of `8ef13f52` the warm-up was shrunk to nothing, and shard 3 was handed over with no such entry. Another entry was in flight, which is probably what held it back.
That seed's bound also runs 60 seconds ahead, while a successor waits only half a second, so the successor's clock leapt by 57 seconds. The simulator forbids that in a run without faults, and the seed still fails.
A real node's bound runs no further ahead than its successor waits, so its clock does not leap.

**What would mend it.** A leader that is well could be given a heartbeat's time to log its last entry, and not just one poll. That has not been tried.

**The test.** `a_leader_that_cannot_log_at_once_still_lowers_its_bound_before_a_transfer` is expected to fail. Its bound runs eight seconds ahead, and the shard pauses for over four. It first shows that a leader with room for another entry causes no such pause.
