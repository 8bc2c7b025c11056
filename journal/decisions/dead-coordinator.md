# A coordinator dies with intents on eight shards

**Conclusion.** A dead coordinator's intents were gone in about 1.5 s or less, against a promise of 5 s. Readers do not wait for that. Their shard asks the anchor once on behalf of all who are waiting.

Its keys are claimed, nobody knows the outcome, and 5,000 readers want them. If readers queue behind the cleanup, or each asks
the anchor for itself, one dead process becomes an outage.

## What the system does

A reader that meets an intent waits 1 ms for the Resolve. Then its *shard* looks up the transaction record, with one lookup in flight for each
intent, and "undecided" lets every reader that was already waiting pass. Separately, a shard pushes any intent that is a second old, wanted
or not, and the anchor aborts the attempt unless it has decided.

| option | verdict |
|---|---|
| Readers wait until the intent is settled | Argued. Every read would take the whole second of suspicion. |
| Readers push at once | Argued. Reads would abort healthy writers. |
| Keep the answer "undecided" for later readers | Wrong: one that started after the commit was acknowledged would miss it. |
| **One lookup for all who were waiting when it was sent** | Built. |

## The experiment

`make faults SCENARIOS='dead-coordinator-twice dead-coordinator dead-coordinator-and-anchor'`, one for each column below: five nodes, 16 shards. A node is made deaf and given 20 transactions of nine
shards each, so that its Prepares go out and it never sends a Decide. It is killed 150 ms later. The readers all want the first transaction's
eight keys, and nobody asks about the other 19. The figures are from one machine with a load average above 100 on 20 cores.

| seconds from the kill | 500 readers | 5,000 readers | 5,000, and the victim led the anchor |
|---|---|---|---|
| the transactions are sent | −0.15 | −0.15 | −0.16 |
| all readers have sent; 160 intents are open | 0.15 | 0.67 | 0.84 |
| the last reader has its answer | 0.28 | 1.00 | 1.61 |
| no intent is left | 1.21 | 1.07 | 1.50 |
| a reader's wait: median | 0.25 | 0.32 | 1.24 |
| a reader's wait: longest | 0.27 | 0.54 | 1.54 |
| reads of a shard | 4,000 | 40,000 | 40,000 |
| status lookups | 64 | 391 | 50 |

Every reader got the right answer, and none was refused. Over all the runs that counted intents this way, the last was gone 1.07 to 1.54 s after
the kill, against a promise of 5 s and an aim of 2 s. In a run with more CPU to spare, 5,000 readers were done at 0.61 s and the intents went at 1.25 s.
In another the machine was so busy that they finished only with the cleanup, at 1.44 s. So the scenario does not assert that readers come first.

Lookups are bounded by intents and round trips, and not by readers: there is at most one in flight for an intent. They still rose sixfold with
ten times the readers, because the larger crowd took longer to arrive. When the anchor has lost its leader, readers do wait, for the
election: only the anchor can say that the transaction has not committed.

The first version of [admission control](admission-control.md) took readers that waited for another shard's election for an overloaded key, and answered about 4,840 of the 5,000 `OVERLOADED`.
For a short while the scenario let them resend. An independent review rejected that as weaker than the original, so the scenario is strict again and the queue now waits out a stall.

## What went wrong

- Settlement first measured 2.3 to 2.9 s. The harness was asking `status`, which is slow while a node is silent. It now adds up each node's own count.
- With a thread for each reader, 5,000 of them took the CPU from the nodes and waited a whole second. The crowd is now one thread.
- Catching a coordinator just *after* its Decide is left to chance here. The simulator and the `mixed` scenario cover it: in a run of 39 faults,
  2,299 writes lost their reply or hung up, and 1,488 of those had committed.
- Between its two rounds the scenario slept for 3 s. Once leaders were handed back one every 1.25 s, the victim was given a participant just before it was killed,
  and the readers waited for an election. It now waits until the node leads all of its shards again.
- That wait could never end if the node had been away for more than 2 s, as it was on starved cores. The planner had by then given its shards to others, and later gave it an even share of different ones.
  Nothing promises a node the same shards, so the scenario now also accepts an even share, once no leader has moved for 5 s.
- Once leaders were balanced by load, the first round's readers kept them moving into the second round, and a deaf coordinator cannot follow a leader.
  So the first round became *dead-coordinator-few-readers*, on a cluster of its own. Later deaths, on shards whose leaders have moved, are now a
  [scripted scenario of the simulator](../../tools/simulator/src/scenarios/dead_coordinators.rs), with the same limits.
- That had hidden a real bug, in which retries made keys count as hot. With that fixed, *dead-coordinator-twice* has both rounds on one cluster again, and replaces *dead-coordinator-few-readers*.
