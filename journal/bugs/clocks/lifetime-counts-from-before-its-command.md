# A lifetime counted from before its command was sent

Keys went early beside giant requests, because nodes told each other times that were hundreds of milliseconds old. No release had this bug.

**What happened.** The auditor saw two keys go at least 14 and 27 ms before their time, with no fault. After a first fix it saw one go at least 119 ms early.

**The cause.** A worker read its wall clock as a turn began, and took in more mail at every stage of that turn. So a question about the time that came during a giant request was answered with a time from before it was asked.
The asker takes an answer to lie between its question and the reply, and concluded that this clock was slow. All three replicas of a shard apply a giant write at once, so their answers could outvote the asker's own clock until the next round, half a second later.
Lifetimes then counted from that agreed time. The [lifetime check](../../../core/node/src/lifetime_check.rs) lets another clock be 250 ms ahead, so it passed them.

**The evidence.** A build with two probes ran the auditor's `promises -faults=surge,drop,knot,giants,failover -seed=101961296381550 -seconds=40` on four busy cores of one machine, where all nodes share one wall clock.

| probe | before | after |
|---|--:|--:|
| answers that were over 10 ms older than their question | 87 | 0 |
| the most by which one was | 778 ms | |
| the most by which the origin of lifetimes was behind the real clock | 261 ms | under 4 ms |
| times that a majority was taken to have reached too soon | 0 | 0 |

The auditor passed the first run, since it must happen to set a short lifetime on that node at that moment, and to read the key just before its time.
The second run kept the rule of expiry too. But compilers shared its cores, and it broke the rules on late replies and false alarms, beside the giant requests and in the surge. In that surge one node was held up for as much as 389 ms at a time, and its shards answered `UNAVAILABLE` until it had handed them over.
A third run, on eight quiet cores, tripped neither probe. One of its 1.2 million requests got `UNAVAILABLE` after 2 seconds in a surge of 80,000 a second, with no election in that time. Its cause was not found.

**The fix.** Whenever a worker takes input, it [goes by a new reading](../../../core/model/src/types/time.rs) if its last is over a millisecond old. Questions, answers and held writes are all dated by the instant of that reading, and not by the turn's.
`a_question_that_comes_late_in_a_long_turn_is_told_no_time_from_before_it` tests it. The simulator had missed it because no time passes within its turns.

**Two other causes were found by reading the code,** and neither is known to have made a key go early.

- A worker read the time once for a batch of visits to its connections, so a command that came during a long visit counted from before it was sent. That was the first fix, and was wrongly taken for the whole cause. `a_lifetime_counts_from_no_earlier_than_the_read_of_its_command` tests it.
- A turn paired a fresh reading of the wall clock with the earlier instant at which it began, so a pause between the two put the node's time ahead. Other nodes would outvote that, but a lone node would not. The two clocks are now read together, and again if the thread was paused between them. `a_pause_as_a_turn_begins_does_not_put_the_wall_time_ahead` tests it.

Merged and resent writes were suspected too. They move their lifetimes by the time that has passed since they were compiled, and no fault was found there.
