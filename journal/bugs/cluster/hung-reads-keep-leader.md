# A leader whose reads hung never handed over

This bug is open: only writes count as a stalled disk, so a node that cannot read keeps its shards, and is given more.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/hung_reads_keep_leader.py`, two of six shards still refused every key that was not in memory after 30 seconds.

**The cause,** as read from the code. `disk_waits` times the log's writes and the checkpoints. Nothing times a load, so the replica's health stays `Fit`.

**No fix has been tried.** The oldest open load could count as a wait, and be remembered after the leader is deposed.

**The test** is the script, which is expected to fail.
