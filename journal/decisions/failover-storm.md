# A leader dies with 10,000 transactions in flight

**Conclusion.** When a leader died with 12,000 transactions in flight, each got one outcome, commits resumed within 1.25 s, and the new leaders stayed.
Recovery took several times as long when the nodes were starved of CPU.
The queues and timeouts described here have since been replaced by [admission control](admission-control.md) and by one deadline for each request.

A failover is dangerous twice. Everything in flight must get one outcome, and then the backlog must not knock over the new leader.

## What the system does

Intents and transaction records are in the log, so a new leader has nothing to rebuild. Coordinators hold work for a leaderless shard in one
bounded queue, look for its leader with one small message, and release 256 requests a sweep when it answers. No attempt holds keys on other
shards while it waits. A leader pushes at most 1,024 overdue intents a sweep, and first those that block somebody.

## The experiment

`make faults SCENARIOS=failover-storm`: five nodes of two threads, 16 shards, and 1,500 steady two-shard trades a second, sent on schedule
whether or not earlier ones are answered. A wave of 2,000 trades for the victim's four shards crosses a network slowed by 20 to 40 ms, so that
they are caught at every step. Then the victim falls silent (time 0), 10,000 more are sent, and it is killed.

The machine was shared: in this run the nodes' threads ran for 24 s and waited 14 s for a core.

| seconds | steady commits a second: other shards | the victim's shards | of offered | storm commits a second | |
|---|---|---|---|---|---|
| −0.50 | 884 | 624 | 101% | | |
| −0.25 | 412 | 372 | 52% | | the slow network, and the first wave |
| 0.00 | 1,072 | 0 | 71% | 24 | silence; killed at 0.23, with 12,292 in flight |
| 0.25 | 956 | 0 | 64% | 72 | |
| 0.50 | 852 | 0 | 57% | | |
| 0.75 | 792 | 0 | 53% | | |
| 1.00 | 656 | 340 | 66% | 7,684 | commits resume |
| 1.25 | 864 | 2,728 | 239% | 26,092 | above 90% from here on |
| 1.50 | 904 | 1,828 | 182% | 13,040 | |
| 1.75 | 864 | 864 | 115% | 1,088 | the storm is worked off |
| 2.00 | 772 | 716 | 99% | | |

| aim | this run | with a load average of 125 on 20 cores (ran 11 s, waited 112 s) |
|---|---|---|
| each transaction gets one outcome | all; 0 of 12,000 needed a resend | all; 8,473 needed a resend |
| commits resume within 2 s | the first within 1.25 s, and a probe of every shard by 1.75 s | the first within 1.75 s, the last probe at 6.45 s |
| back to 90% within 5 s | at 1.25 s | not for good until 5.5 s |
| the new leaders stay | 4 elections for 4 shards | the same |
| memory is bounded (`--memory` is 512 MiB) | a node's peak went from 66 to 219 MiB | from 67 to 217 MiB |
| other shards carry on | never below 656 of about 850 a second after the silence | down to 116 |

## What went wrong

- **The planner joined in.** Earlier runs had 7 and 8 elections: it evened out leaders two seconds after the death. It now waits ([bugs.md](../bugs/simulator/first-seeds.md)).
- **The first harness measured itself.** With a thread for each of 15,000 clients, only 3,420 trades were in flight at the kill, and recovery took 4.8 s.
  The crowd is now one thread.
- **Starved of CPU, the storm fed itself.** Two runs of five failed `Answered`: about 4% of replies took more than 3 seconds, and the victim's shards needed
  5.4 and 11.8 s. Every answer was still right. In the one that was profiled, each worker thread had run for 0.6 s and waited 8 s for a core, and no function of
  Tallyport's took more than 4% of the time. At that pace a turn outlasts the 350 ms after which a coordinator gives up a leader and the 500 ms after which it
  abandons a Prepare, so the work was done again. Now a leader that was given up and then answers gets three times the patience for 5 seconds.
  Two runs of each, side by side, each confined to four of the busy cores:

  | | CPU for the same trades | elections | of 12,000, resent | last shard commits |
  |---|---|---|---|---|
  | fixed timeouts | 12.5 s, 11.8 s | 12, 13 | 11,988, 10,688 | 9.0 s, 4.4 s |
  | more patience after a false alarm | 7.7 s, 9.1 s | 4, 4 | 6,188, 9,416 | 4.2 s, 5.1 s |

  The next full run had one late reply in 79,367, at 3.01 s, so the coordinator's deadline went from 2.5 to 2.25 s. A thread that is kept off the CPU for
  longer than the remaining 750 ms will still break that promise.
