# A leader whose reads hung never handed over

Only writes counted as a stalled disk, and now a load that gets no answer does too.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/hung_reads_keep_leader.py`, two of six shards still refused every key that was not in memory after 30 seconds.

**The cause.** Nothing timed a load, so the replica's health stayed `Fit`. It kept its shards, and was given more.

**The fix.** Each worker [times its oldest open load](../../../core/node/src/health/read_watch.rs), from when that became the oldest. After 3 seconds all of its replicas decline to lead, until 5 seconds after the disk has answered.
A long queue that moves counts for nothing, so overload moves no leader. Nor does a pause of the process count.

**The cost.** Each worker finds out by itself, so a shard that moves to another worker of the sick node is refused for 3 seconds more. Reads for a snapshot's copy and of the log are not timed, since their threads can be starved.

**The tests** are the script, `a_leader_whose_reads_hang_hands_over_and_does_not_lead_while_they_do` in the simulator, and those beside the code.
