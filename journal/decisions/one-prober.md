# One prober in place of three

**Conclusion.** One prober was built in three forms, and all were reverted. They save at most 3% of an idle node's packets, and mostly none. Each saves 1 to 2% under a light load, and each adds about 200 lines or more.
The smallest never finds a node whose link is choked, and takes far longer to outvote a wrong clock behind a backlog. The link monitor, the slow-node detector and the wall clocks keep a ping each.

## The problem

Three parts of a node ping its peers, each with a message of its own. A study of large fleets asked for one prober, to save code and background traffic. Until now that had only been [argued against](slow-nodes.md#one-prober-for-links-and-slow-nodes).

## What was built

| form | commit | |
|---|---|---|
| two users | `d6ee0e78` | The detector's ping also carries its suspicion report and the question about the time. It queues behind requests, so those two go with it only if the last pong took under 20 ms, and are repeated on the control connection if this one does not. |
| three users | `baecf79b` | The link monitor's searches use that message too, on their own connection. A round's ping that goes unanswered starts a search. |
| smallest | `598fad05` | As the last, but all of a round goes behind requests, and nothing is repeated. |

A round is one ping to each peer. Searches and urgent questions about the time keep their own timers in every form, since neither can wait 450 ms for a round.

## Traffic

The figures are what each node sends in a second, of every kind. In the simulator, nodes had one worker, and the load was 20 trades a second for each node, with their reads. The counts are over nine seconds.

| packets; kB | today | two users | three users | smallest |
|---|--:|--:|--:|--:|
| 3 nodes, idle | 38.5; 6.4 | 38.5; 5.8 | 38.5; 5.8 | 38.5; 5.8 |
| 9 nodes, idle | 53.1; 7.1 | 51.6; 6.6 | 51.6; 6.6 | 53.5; 6.7 |
| 36 nodes, idle | 49.5; 6.8 | 49.6; 6.3 | 49.6; 6.3 | 49.5; 6.3 |
| 144 nodes, idle | 45.1; 6.1 | 45.1; 5.6 | 45.1; 5.6 | 45.2; 5.6 |
| 3 nodes, loaded | 645; 81.6 | 638; 81.3 | 638; 81.3 | 641; 81.4 |
| 9 nodes, loaded | 825; 98.0 | 817; 97.9 | 817; 97.8 | 818; 97.9 |
| 36 nodes, loaded | 902; 103.2 | 893; 102.9 | 893; 103.0 | 893; 103.0 |
| 144 nodes, loaded | 897; 103.9 | 888; 103.3 | 888; 103.3 | 888; 103.4 |
| the probes' own messages, 36 nodes, idle | 31.1 | 18.5 | 18.5 | 18.1 |

Thirty-six real nodes of one thread ran on four cores of a busy machine, each in a network namespace, with quick builds. The load was `peak` at 180 trades a second in all. These counts include TCP's headers and acknowledgements.
Each range is of three runs. The first three forms alternated, and the smallest ran afterwards. Every check of the data was clean.

| | today | two users | three users | smallest |
|---|--:|--:|--:|--:|
| idle, packets | 292 to 300 | 295 to 300 | 292 to 297 | 295 to 301 |
| idle, kB | 37.0 to 37.8 | 36.2 to 37.0 | 36.0 to 36.3 | 36.1 to 36.8 |
| loaded, packets | 937 to 940 | 918 to 924 | 916 to 926 | 917 to 926 |
| loaded, kB | 206 to 208 | 207 | 207 to 208 | 206 to 207 |

An idle real node sends six times the packets of a simulated one. Acknowledgements can explain only twice as many, and the rest was not traced.

## The time to notice

Each figure is the median and the worst of nine faults, in milliseconds. The simulated cluster had nine nodes.

| | today | two users | three users | smallest |
|---|--:|--:|--:|--:|
| a broken link, idle | 338; 413 | 336; 411 | 337; 412 | 336; 411 |
| a broken link, loaded | 303; 310 | 302; 311 | 303; 312 | 303; 311 |
| a node that stutters | 1,450; 1,700 | 1,450; 1,700 | 1,450; 1,700 | 1,450; 1,700 |
| one that sends 100 ms late | 1,207; 1,323 | 1,204; 1,321 | 1,206; 1,323 | 1,205; 1,321 |
| one that loses 5% | 2,085; 2,523 | 2,054; 2,671 | 1,945; 2,662 | 2,033; 2,533 |
| a slow disk | 1,987; 2,085 | 1,985; 2,083 | 1,987; 2,084 | 1,986; 2,083 |
| a link too narrow for a leader | 1,535; 1,623 | not run | 1,534; 1,623 | **2,222; 2,415** |
| a link too narrow for a follower | 1,535; 2,063 | 1,533; 2,061 | 1,534; 2,062 | **none in 6 s** |
| a clock that jumps is outvoted, idle | 24; 73 | not run | 24; 73 | 16; 73 |
| the same, behind a backlog | 1; 10 | not run | 1; 10 | **101; 200** |
| real nodes: a broken link | 316; 375 | 336; 426 | 328; 338 | 323; 338 |
| real nodes: one that stutters | 1,460; 1,710 | 1,460; 1,470 | 1,460; 1,710 | 1,460; 1,480 |

A wrong clock was timed only in the simulator. At `17ee2a16`, the ignored tests `traffic_of_each_node` and `times_to_notice` print the simulator's figures.

## Code and tests

| | today | two users | three users | smallest |
|---|--:|--:|--:|--:|
| lines added to the product, less those removed | | 204 | 252 | 196 |
| of 300 fresh seeds, from 7,390,000, passed | 300 | 299 | 300 | 300 |
| of the 230 tests in the simulator's library, failed | 0 | 1 | 1 of the 175 that were run | 1 |

No test was changed, but the simulator's counts of pings and of questions had to learn the new message. The other suites were not run, since the result was already clear.
The old messages and the code that answers them stayed, because unit tests drive the detector and the monitor by them. By a rough count, removing them would give back under half of the added lines.

- The smallest form fails `a_machine_whose_link_cannot_carry_even_a_followers_traffic`, since its reports wait in the choked link. That is a real loss.
- The other two fail `a_sole_survivor_that_was_cut_off_during_a_split_keeps_what_it_had_before`. With two users, no key was lost, but none of its trials met the moment that it aims at. The failure with three was not read.
- Seed 7390090 never ends with two users. By its trace, the simulator looks for a key of a shard that has just been split off, to which its own table gives no slot yet. That seems to be the simulator's fault, and was not mended.

## Wrong guesses

- **Fewer messages were expected to be fewer packets,** by almost half of the probes' share. The messages fell by 40%, and the packets did not. The rounds are timed to fall on Raft's heartbeats, so reports and questions most likely had no packets of their own to lose.
- **The link monitor was expected to gain from the rounds.** It sends nothing while links work, so there was nothing to save, and it noticed no break sooner.
- **One prober was expected to be less code.** Sending and answering are a few lines in each user. The rest is their rules, which a shared ping leaves as they are.
