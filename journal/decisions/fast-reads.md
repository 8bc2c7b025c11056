# Fast reads: rounds, leases, leader acks, and a shortcut that went too far

**Conclusion.** A read is confirmed by a ReadIndex round, or by a follower's acknowledgement. That was at first attached as the read passed the follower, and is [now asked for in parallel](follower-acks.md).
Leases were built and removed, because a frozen machine would give a stale answer. Reading below a commit that is still being logged was also removed, because it broke strict serializability.
The guess that the disk causes the tail of reads [proved mostly wrong](read-tail.md).

**The problem.** `peak` leaves its budget through its reads, whose p99 may be 5 ms, long before it
runs out of CPU. At 25,000 trades a second the first version's reads had a p99 of 24 ms. A read that
came to the wrong node passed through seven turns of some worker, two of them for the round in which
a follower confirms the leader. And any read that met an intent, or a write still on its way into the
log, waited for a disk.

All figures are from 3 nodes on 12 cores, in runs of 5 to 8 seconds, each made once. The hosts
differed, so **compare only within a table**. `scripts/bench peak --rate N` repeats them.

## Confirming the leader

| | assumes | a remote read takes |
|---|---|---|
| a round for each turn's reads | nothing | 7 turns |
| a lease (c0073ee, removed in edb7e2f) | that clocks run at the right rate, and that no machine is frozen with its clock | 5 |
| **a leader ack** | nothing | 5 if the node asked holds a replica, else 7 |

A read that enters at a follower's node leaves it through the very thread that owns that follower. So
the follower writes its term on the read as it passes, and with the leader that is a majority, heard
from after the read began. It costs no message.

| read p50 / p99, ms (µs of CPU a trade) | 30,000/s | 22,000/s, another host |
|---|---|---|
| rounds | 1.7 / 16.3 (332) | 4.0 / 26.9 (364) |
| lease | 1.0 / 8.8 (329) | |
| leader acks | | 3.1 / 16.9 (369) |
| leader acks and lease | | 2.7 / 12.1 (359) |

The lease was worth 7% of the CPU on `swap` before leader acks (743 to 688 µs), and 3% after (632 to
612). On top of leader acks it helped the tail in the run above and hurt it in another (13.6 to 19.5 ms).
So the title of the commit that removed it says too much: a lease is still a little quicker, and
would be more so in a large cluster, where few reads enter at a replica (that was not measured). It
went because a virtual machine that is frozen together with its clock would give a stale answer.

## Not waiting for the log

**An intent whose `Prepared` has not left** cannot belong to a committed attempt. Readers now pass it,
and the `Prepared` reports a clock above theirs when it does leave. That is about the first third of
an intent's life. It landed together with leader acks and was not measured alone.

**A commit that is still being logged** has been acknowledged to nobody, so a read could take place
just before it (8d233d9). That made reads independent of the disk:

| 22,000/s | read p50 | read p99 | transaction p99 |
|---|---|---|---|
| waiting for the log | 2.5 | 10.4 | 12.3 |
| reading below it | 2.3 | 6.4 | 12.9 |

It kept all five promises, 3,000 simulator seeds and a review. **It was wrong all the same.** An
independent check of recorded histories found this cycle in three runs out of three:

1. T2 gets its timestamp, and its log write is slow.
2. T1, on other keys, gets a later timestamp and is acknowledged.
3. R2 starts after that, steps below T2, and does not see it.
4. R1, whose snapshot lies between the two timestamps, sees T2 and not T1.

So T1 comes before R2 in real time, R2 before T2, T2 before R1, and R1 before T1. That is serializable
and not *strictly* so, on one machine with one clock, and the guarantees say otherwise. Mending it
would mean raising T2's timestamp on all of its shards after it had been logged. It was removed in
c9bf174, and `a_read_waits_for_a_commit_that_is_being_logged` keeps it out. So does the
simulator, which has since learnt to [look for such cycles](simulator.md#strict-order).

The tail of reads therefore still follows the tail of the log's syncs. On a disk whose syncs take
several milliseconds, `peak` will not meet its budget for reads at any interesting rate.

Much of that tail turned out to be the log's thread waiting for a core, and not for the disk ([read-tail](read-tail.md)).

## Smaller things

- Looking up a transaction record at once, and not after a millisecond, was tried in runs too noisy to
  tell. The delay stayed: it lets 5,000 readers share one lookup.
- Four times as many connections for reads, so that fewer are merged into each snapshot and fewer wait
  for one unlucky key: p99 16.9 to 13.0 ms, within the noise.
