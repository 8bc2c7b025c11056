# Replacing a leader whose process has ended

**Conclusion.** When a peer's machine refuses a connection, followers campaign within 50 to 200 ms, and coordinators look for new leaders at once. The longest wait for the hottest key after `kill -9` fell
from 781 ms to 171. A machine that loses power or its network still costs a whole election timeout.

## The problem

At 38,000 `peak` trades a second, a killed node stopped a third of the shards for about a second. Nearly every request touches one of them, so that left some 200,000 requests waiting.
The two remaining nodes had little capacity to spare, and had not caught up when the third returned six seconds later.

They also had less capacity than they should. Each worker of the dead node had led two shards. In a random election both go to the same survivor half of the time, so in seven failures of eight some worker led four shards
where it had led two. That worker limits the cluster, and the planner deliberately leaves leaders alone just after a failure. (This is arithmetic; the leaders were not counted.)

## The options

| | |
|---|---|
| a shorter election timeout | It helps every kind of failure, but makes a pause or a slow link cause elections. Not built. |
| campaign when a connection closes | Links also close when idle or silent, and a peer that has closed one is often alive. Not built. |
| **campaign when the first new connection is refused** | The peer's kernel says that nothing is listening. Built. |

The signal only moves a timer ([`election.rs`](../../core/replication/src/election.rs)), so no promise depends on its being true. Any message from the leader moves the timer back, and a pre-vote fails unless a majority had the same signal.
It is given once for each outage, so a firewall that keeps rejecting connections cannot keep causing elections. A worker's shards take turns at which follower campaigns first, which shares them out evenly.

The simulator gives the signal after half of its crashes, and falsely during a third of its pauses and isolations. [Performance](performance-runs.md#losing-a-node) has the runs at load.

    OUTAGE="3 5" scripts/bench peak --async --rate 25000 --duration 16
