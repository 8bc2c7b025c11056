# A leader dies with 10,000 transactions in flight

A failover is dangerous twice. Everything in flight must get one outcome, and then the backlog must not knock over the new leader.

## What the system does

Intents and status records are in the log, so a new leader has nothing to rebuild. Coordinators hold work for a leaderless shard in one
bounded queue, look for its leader with one small message, and release 256 requests a sweep when it answers. No attempt holds keys on other
shards while it waits. A leader pushes at most 1,024 overdue intents a sweep, and first those that block somebody.

## The experiment

`make faults SCENARIOS=failover-storm`: five nodes of two threads, 16 shards, and 1,500 steady two-shard trades a second, sent on schedule
whether or not earlier ones are answered. A wave of 2,000 trades for the victim's four shards crosses a network slowed by 20 to 40 ms, so that
they are caught at every step. Then the victim falls silent (time 0), 10,000 more are sent, and it is killed.

All figures are from one machine with a load average near 125 on 20 cores. In this run the nodes' threads ran for 10 s and waited 91 s
for a core, so the times are upper bounds. It has not been measured on a quiet machine.

| seconds | steady commits a second: other shards | the victim's shards | of offered | storm commits a second | |
|---|---|---|---|---|---|
| −0.50 | 948 | 652 | 107% | | |
| −0.25 | 324 | 312 | 42% | | the slow network, and the first wave |
| 0.00 | 376 | 16 | 26% | | silence |
| 0.25 | 1,424 | 4 | 95% | | killed at 0.44, with 12,570 in flight |
| 0.50 | 1,104 | 0 | 74% | | |
| 0.75 | 772 | 0 | 51% | | |
| 1.00 | 704 | 0 | 47% | | |
| 1.25 | 408 | 132 | 36% | 2,660 | commits resume |
| 1.50 | 248 | 508 | 50% | 7,576 | |
| 1.75 | 620 | 688 | 87% | 6,412 | |
| 2.00 | 852 | 964 | 121% | 8,044 | above 90% |
| 2.25 | 840 | 1,112 | 130% | 7,184 | |
| 2.50 | 816 | 1,556 | 158% | 3,740 | |
| 2.75 | 1,140 | 2,152 | 219% | 8,028 | |
| 3.00 | 1,668 | 2,008 | 245% | 4,356 | the storm is worked off |
| 3.25 | 128 | 108 | 16% | | a pause on all shards, not explained |
| 3.50 | 1,492 | 1,388 | 192% | | |
| 3.75 | 880 | 580 | 97% | | steady from here |

| aim | measured |
|---|---|
| each transaction gets one outcome | all, by resend, `OUTCOME` and an audit after killing every node; 3,251 of the storm's 12,000 needed a resend |
| commits resume within 2 s | the first within 1.5 s; a write sent to each of the four shards *behind* the backlog took up to 2.35 s |
| back to 90% within 5 s | at 2.0 s, and for good at 3.5 s |
| the new leaders stay | 4 elections for 4 shards |
| memory is bounded | a node's peak went from 68 to 222 MiB, with `--memory` at 512 |
| other shards carry on | they never stopped, but fell to a third for a quarter of a second while sharing threads with the backlog |

## What went wrong

- **The planner joined in.** Earlier runs had 7 and 8 elections: it evened out leaders two seconds after the death. It now waits ([bugs.md](bugs.md)).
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
  longer than the remaining 750 ms will still break that promise. The timeline above is from before these two changes.
