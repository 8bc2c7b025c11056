# An independent check of the promises

**Conclusion.** [The sixth check](#the-sixth-check) ran on `61bf13d`, after the last fixes. In 25.6 million requests **no commit was lost and no answer was wrong,** on one machine or on separate machines that lost power.
The change feed, the histories of keys and 32 restores all agreed exactly with what clients had seen. All 49 planted faults were caught, and all 21 scenarios of the fault harness passed.

**Not everything passed.** Promise 4 failed in two of the three runs on separate machines: during a partition, ten writes to keys on healthy shards were refused. That fits a known bug of pipelines, whose own reproduction still fails.
So did 14 of 130,175 ordinary seeds and one of 172,200 disaster seeds. No seed reported a wrong answer, though one that fails early does not reach its final check. Nothing that failed was run again in the hope of a pass.
[Known bugs](../../docs/known-bugs.md) has the seeds. These results say nothing about later commits.

Tests written beside the code share its blind spots. So each check is made by someone who did not write the code, from what the documents promise.
Their programs are not in this repository; [the fault harness](../../docs/guarantees.md#checking-for-yourself) is the one that you can run.
None of the first four found the [writes that a moved or restored disk could lose](old-disks.md#the-first-design-and-how-we-knew-that-it-was-wrong), which other experiments did.

## The sixth check

### What was added

The recorder, the load and the 20 verdicts of [the fifth check](#the-fifth-check) were kept, and five verdicts were added for what is new since `74021df`. In the extended runs history is on,
a continuous backup runs throughout, and half of the main load's connections use the cluster-mode port. The checker wrote none of Tallyport, but did read its tests, and read the code of key histories after finding the gap below.

| promise | how it is judged |
|---|---|
| `MOVED` has no effect, and goes only to a single read or a command with an ID, on the cluster-mode port. | Each `MOVED` is checked against that list, and counts as a refusal in every other verdict. |
| The feed has every commit, whole and once. | A consumer follows it through all the faults, asking a random node for each page. Each committed ID must have one line with exactly its changes, and the lines must reproduce the data. A consumer that has caught up must have all that was acknowledged. After the last restart the feed is read again in three shares. |
| The feed is in commit order. | Every value that a transaction with an ID returned must be the value that the lines up to its own leave. |
| A key's history has no gap. | Pages are read under load and at the end. They must be consecutive lines of the feed for that key, and lack nothing that was acknowledged. |
| A restore gives exactly its moment. | Three moments and the latest are restored into a cluster of another size. Every balance, and the outcomes of the IDs around the moment, must match that prefix of the feed. |
| Parallel commits keep all the other promises. | The runs are made with `--parallel-commits` set to `auto`, `always` and, on separate machines, `never`. |

**Separate machines.** Three clusters each had five machines of four cores, and a recorder on a sixth. In four minutes each went through eleven faults: power was lost on one machine, on two at once,
on one while another was cut off, and twice on all five. The others were pauses and partitions. A loss of power drops unsynced writes, and counts as a reboot. Four surges offered 60,000 to 90,000 requests a second,
of which 13,000 to 35,000 got a final reply, and three of the faults struck during a surge. Every cluster was healthy again within 7.4 seconds of a fault's end, with no operator.

Two judgments are weaker there, and were chosen before the first run. The 3 seconds count from the head of the pipeline, since another machine's kernel cannot be asked what it has read; `ASYNC` keeps only the limits from sending.
Expiry has 100 ms of slack for the machines' clocks. Promise 5 is judged there only by the age of intents. On one machine, a dead coordinator's transactions were settled in 0.55 to 1.64 seconds.

### Every run on `61bf13d`

| machines | nodes | parallel commits | extended | requests | result |
|---|--:|---|---|--:|---|
| one | 3, 3 and 5 | `auto` | no | 4,828,280 | passed, and caught 35 of 35 planted faults |
| one | 3 and 3 | `auto` | yes | 2,370,977 | passed, and caught 49 of 49 |
| one | 5 | `auto` | yes | 2,208,514 | passed |
| one | 3 | `always` | yes | 2,333,386 | passed |
| one | 5 | `always` | yes | 2,335,771 | passed |
| separate | 5 | `auto` | yes | 3,823,247 | **promise 4 failed 9 times** |
| separate | 5 | `always` | yes | 3,890,529 | passed |
| separate | 5 | `never` | yes | 3,798,277 | **promise 4 failed once** |

The extended runs checked 5.1 million lines of the feed and 51,430 readings of a key's history. The scripts that reproduce earlier defects were run too: 47 of 48 hold.
The one that fails shows that pipelined writes can leave keys of healthy shards blocked.

### What it found

- **A key that was only read can be blocked for as long as a partition lasts.** Ten writes to five keys got `UNAVAILABLE`, 5 seconds or more after the links were cut, although their shards had majorities.
  Each key had been read just as the links were cut, in a pipeline that also carried writes without IDs. Such commands [share a transaction](../../docs/reference/commands.md#pipelines-many-callers-on-one-connection), which would hold what it read.
  That cause is inferred from the record. The check's excuses were not widened for it, and it is not fixed.
- **A key's history had gaps.** On `1a07930` and `cb6b081`, 8 of 4,576 readings showed an add to a hot counter, and lacked one that committed just before it and was still in flight. A reader who paged back would never have seen it.
  The simulator asked only for commits that were known before the reading began. `4997562` fixed both, and the gap did not return in over 60,000 readings.
- **One purchase got `UNKNOWN` with no fault,** in a trial on separate machines on `b95a4b5`. It had waited 2 seconds in a pipeline during a surge, and the reply came just as a shard changed its leader for balance. It had no effect. It did not recur, and no fix was aimed at it.
- **The simulator's failures** are listed in [known bugs](../../docs/known-bugs.md). Eight are about recovering within a minute or coming to rest, four are an `UNKNOWN` where another reply was due, one is a slow node that kept a leader, and one is a leap of the clock.
  In the disaster, `recover` asked to be run again. Their causes were not investigated.

**A fault in the check.** In the first trial, one old planted fault was missed: two writes on different keys were swapped in a pipeline. Such a swap is wrong only if some reader could tell, and the plant did not make sure of that.
It is now planted only where a reader saw one write without the other, and it was then caught in the same record. No judgment was changed. Nobody else has read this correction or the new verdicts.

**Not covered.** Stock cluster clients and `CLUSTER SLOTS`, S3, resuming a killed backup, `--since`, retention of history, sets and large values in the feed, overload seeds, any figure of speed, and what [the fifth check left out](#not-covered) apart from separate machines, power loss and backups.

### Changed tests, read by someone else, after 74021df

The checker read what the commits up to `61bf13d` removed from or altered in a test, a simulator check, a fault scenario or a mutant. **No check of a right answer was weakened.** One test was loosened to fit the code, and has been mended. No test was newly ignored, and `scripts/overload` is unchanged.

| change | verdict |
|---|---|
| `only_long_turns_that_are_crowded_and_recent_are_pressure` gives the meter 100 turns, where it gave 20. | **Weaker, and the old test was not wrong.** Nothing then bounded how fast pressure rises. `6973556` added a bound of 160 after 20 turns; the old one was 195. |
| `1a07930` reads a wallet before the kill, in the test of a recovery's listing. | Justified, and its assertions are the same. But **the case that it avoids is new, and no test asserts it.** An acknowledged parallel commit whose anchor is healthy can be aborted whole by `recover`, and is then listed as `IN DOUBT`. |
| `3d8ae1f` lets the clocks leap once for each election after a disaster begins. | Justified. That is the rule of seeds with faults, earlier elections are not excused, and the check for cycles is the same. |
| `b23aefb` lets the simulated operator trust a machine whose copied disk was wiped. | Justified. The machine no longer holds a copy, and no check changed. |
| The two tests of admission that [had been loosened](#changed-tests-read-by-someone-else-after-68ee86e) ask for 30 ms and 99.9% of capacity. | Restored. |
| *parallel-dead-coordinator* needs open intents, where *dead-coordinator* needs lookups. | The old scenario is as strict as before. The new one can pass `SharedLookups` with no lookup at all, so it shows little about that. |
| `seeds_that_once_failed` and two tests of partial pins are gone. | Justified. The seeds no longer replayed their bugs, and mutants replace most of them. One test of a partial backup has the same dead anchor and overdue key. |
| The slow log's test expects `prepare=`. Workers are unpinned at 5% in place of 10%. A test of a dead shard's queue lost a setting that is gone. | As strict, for behaviour that was changed on purpose. |
| Not announced: the simulator draws other numbers of proposals and rounds in flight, an export may be refused after a restore, and the test of packet pacing names its rate. | Harmless. |
| A scenario that cannot run fails the harness. Backups are not retried. The simulator checks key histories and a recovery's listing more closely. | Stricter. |

## The fifth check

The fifth check was repeated three times on `9cbb104`, after the last fixes, and **passed each time: the five promises held, no commit was lost, and no read was partial or stale** in 14.9 million requests.
Each run caught all 35 planted faults. The three smaller promises that it had [first found broken](#the-fifth-check) held too: strict order, no `UNAVAILABLE` without a fault, and a reply within 3 seconds of the node's reading the request.
The slowest reply took 2.6 s from then, and 5.6 s from being sent. On the same code, all 17 scenarios of the fault harness and 500 disaster seeds passed.

**Not everything passed.** One of 30,000 ordinary seeds failed, because a node with a slow disk kept a leader for more than 5 seconds. So did 172 of 500 overload seeds: 168 on goodput, latency or speed of recovery,
one because a reply was not given within 3 seconds, and three because the simulator made no progress for 30 seconds. No seed reported a wrong answer, though one that fails early may not reach its final check.
[Known bugs](../../docs/known-bugs.md) has the seeds. These results say nothing about later commits.

One of the check's excuses was widened beforehand, for [a key held by a write that was refused beyond a partition](anchor-confirmation.md#a-refused-transaction-can-block-keys-too). None of the three runs used it.
A second reader agreed that the old check was wrong, and had the excuse limited to `UNAVAILABLE`. A client cannot see which shard was the anchor, so the excuse could still hide a key that is stuck although its anchor can be reached.

### What was done

A new recorder, written in Go, drives release builds on three and on five nodes, with 16 shards, on one machine. Each value holds a balance and a count of its writes,
so a reply says where it stands in its key's history. The load has trades with and without IDs, a shared fee account, stock that sells out, eight hot numbered counters,
`MULTI` and `WATCH`, expiries, resends, races under one ID, `OUTCOME` and `PEEK`. It goes over plain, pipelined, `CLIENT UNORDERED ON` and `ASYNC` connections.

Clients send 2,000 requests a second without waiting for replies. Five surges in each run offer 30,000 to 90,000 more **on the same connections,** so that any backlog stays in the way.
Every surge was beyond capacity. Nodes are killed, paused, stopped with SIGTERM, cut off and wiped, and links are cut. In the hardest case two replicas commit what the third lacks;
then one of the two dies, and the other returns with an old or empty disk. At the end all nodes are killed under load and restarted as if rebooted, every ID is asked for, and every key is read.

Three rules are stricter than in the fourth check, or new:

- From 5 seconds into a fault, every request for shards with a majority must get a final reply. Two excuses apply, and only while other shards are lost:
  keys that a transaction in doubt may hold, and `OVERLOADED` on an ordered pipeline, where a command may have waited behind such a key.
- The 3 seconds run from the node's reading a request, which the kernel reports, or from the head of its pipeline if that is earlier. Counted from sending, the limit is 3 seconds too,
  and 8 seconds during a surge and for 5 seconds after a surge or the node's own stop. The recorder measures its own stalls, and a late reply that they could explain still fails.
- Outside faults, both `UNKNOWN` and `UNAVAILABLE` are failures, and a surge is not a fault. From 5 seconds after a surge, so is `OVERLOADED`.

### Every run

A is "Let a delete that frees more than its receipt pass full disks without a token". B is "Add a guide to modelling an economy", which has the new admission control.
C is "Answer OVERLOADED to a read that runs out of time behind a healthy writer". A quiet run had six cores for its nodes and its recorder together; a busy one shared cores with compilers.
The columns on the right count failures.

| code | nodes | cores | requests | `UNAVAILABLE` with no fault | replies over 3 s | strict order | `OVERLOADED` in a calm |
|---|--:|---|--:|--:|--:|--:|--:|
| A* | 3 | quiet | 2,188,001 | 9 | 1 | | 9 |
| A* | 5 | busy | 2,086,963 | 255 | | | 208 |
| B* | 3 | quiet | 2,276,475 | 36 | 1 | | 51 |
| B* | 3 | busy | not kept | 48 | 113 | | 49 |
| B | 3 | busy | 1,942,769 | 57 | 21 | | |
| B | 5 | quiet | 2,441,876 | 180 | | 1 | |
| C | 3 | quiet | 2,344,703 | | | | |
| C | 5 | quiet | 2,446,358 | 6 | | | |
| C | 3 | busy | 2,063,294 | 2 | | | |
| C | 5 | busy | 2,365,626 | 3 | | 1 | |

The runs with a star had [a fault in the check itself](#a-fault-in-the-check). These are the assertions of the two quiet runs on C, and of the short run in which faults are planted:

| promise | assertions | |
|---|--:|---|
| 1. Acknowledged commits survive | 5,501,259 | kept |
| 2. Reads are whole | 1,579,129 | kept |
| 2. Reads are fresh | 5,637,781 | kept |
| 3. One outcome for each ID | 5,459,477 | kept |
| 4. Shards without a majority refuse | 72,141 | kept |
| 4. All other shards serve | 60,145 | kept; 278 more failures had one of the two excuses |
| 5. Settled within 5 seconds | 780 | kept; with nobody asking, in 1.8 and 2.0 s |
| Serializable, `WATCH` included | 10,959,203 | kept |
| What is refused or aborted has no effect | 3,431,391 | kept |
| Guards are exact, and reasons are true | 2,010,005 | kept |
| Order on a shared connection | 641,622 | kept |
| Expiry | 37,559 | kept |
| An old or empty disk is silent, and a restarted process is not | 40,911 | kept |
| A reply within 3 seconds | 2,842,875 | kept: 2.74 s at worst, and the recorder never stalled |
| No pipeline falls behind | 2,842,875 | kept: 4.96 s from sending at worst, and 0.11 s in a calm |
| No `UNKNOWN` or `UNAVAILABLE` without a fault | 1,867,220 | no `UNKNOWN`, but **6 `UNAVAILABLE`** |

### What it found

- **A snapshot was not strictly serializable, in two of four runs on five nodes.** One `INCRBY` was acknowledged, and a few milliseconds later another was sent, for another key.
  An `MGET` that overlapped both saw the second and not the first. That breaks neither serializability nor promise 2. [The guarantees](../../docs/guarantees.md#not-promised) allow it only while nodes' clocks differ,
  as they may just after an election. Here nothing had failed, but the cluster had moved several leaders for balance during a surge, the last of them 1.9 and 1.6 seconds earlier.
  Our guess is that new leaders' leaps add up and leave the clocks apart for longer than the documents suggest. The record cannot show that.
- **A pipelined command that has nearly used up its time can get `UNAVAILABLE` from a healthy cluster,** about 2 seconds after it was sent. It has no effect, but the right error is `OVERLOADED`.
  Most were reads, which C made much rarer. Nine writes and two reads remained in the four runs on C. In the two cases that were traced, the reply came just as a shard changed its leader.
- **A node that has just restarted can reply late.** Every late reply that was examined was to a request sent just after its node had started. In one case the node accepted connections for 2 seconds before it answered any,
  and some requests then waited nearly as long again. The worst took 3.03 seconds on quiet cores, and 3.83 on busy ones.

### The check can fail

Each full check plants 35 faults in copies of a real record, at least one for each of its 20 verdicts, and each must be caught under its own promise. All were, in the three runs on B and C that planted them.
In a trial before those, one was missed: it had revived a key that was never set. It is now planted on a later key.

### A fault in the check

In the first four runs, hot counters stayed slow for many seconds after a node had been replaced, and we reported that as a bug. It was the check's own doing. Traffic between nodes goes through a proxy, which
searched the machine's whole table of sockets for each short connection. Run side by side, that proxy used 1.7 cores at that point and a corrected one used 0.1, and only the first run failed in a calm.
No limit, timing, workload or judgment was changed. Nobody else has read the correction yet.

### Not covered

Separate machines, the loss of unsynced writes (the data was in memory), full, stalled or damaged disks, clock jumps, TLS, RESP3, sets, large values, `SNAPSHOT`, `SCAN`, backups, `recover`, `trust-disk`,
moved disks, adding and removing nodes, retention, bounds on memory, and any figure of speed. Admission control and the order of lock waiters are judged only by what clients see.

## Changed tests, read by someone else, after 68ee86e

Someone who wrote none of the changes read what every commit after 68ee86e, up to ef45578, removed from or altered in a test, a simulator check or a fault scenario. Commits that only rename were compared by their numbers and assertions.
**No check of a right answer was weakened. Two tests of admission control were loosened to fit the code,** and both have [since been restored](overload-detection.md). `scripts/overload` is unchanged, and no test was newly ignored.

| change | verdict |
|---|---|
| `transactions_that_a_stalled_participant_holds_up...` allows 230 ms, where it allowed 30. | **Weaker, and not justified.** The write waits 200 ms with a window of 2 or 16, and not at all with one of 256, which the backlog does not fill. |
| The admission window's tests ask for 95% of capacity, and 75% at a distance, where they asked for all of it. | **Weaker about use.** They are stricter about waiting (40 ms, where the distant case allowed 240), and have up to 2,000 coordinators. |
| `a_flood_for_one_key...` floods with `SET` under pressure, where it flooded with `ADD`. | Weaker, and **restored**: the original passes. |
| `a_write_that_spent_its_time_in_a_queue...` no longer lets its write out of the queue. | Weaker, and **restored** as a test that admits the write with 1 ms left. |
| The shard's protocol tests verified a leader only after a step in which it did something. | Weaker, and **restored**. |
| The simulator's overload check was replaced in dafbfa8. | Stricter. Every old limit remains, and floors, bystanders, long surges and resending clients were added. That commit stopped running two of the four cold seeds, and 00407eb put them back. |
| `tests/overload.rs` gained 13 seeds that were chosen because they pass. | Nothing was lost, but they only guard against regressions. They are no evidence that the check passes, and the file now says so. |
| The simulator and `faults_cost_only_time` give `trust-disk` to a replica that waits after a disk was lost, or that is the only voter. A lone node waits after a reboot. The tests of the seal are gone. | Weaker about recovering unaided, and justified: a replica [must now wait for evidence](old-disks.md). |
| The simulator no longer cuts the power at the moment when a restored disk is declared sound. | Weaker, and justified, since that declaration is gone. Nodes with copied disks are still restarted in a partition, but at fixed times. |
| The dead-coordinator scenarios accept that a returning node leads an even share of other shards. | Weaker, and justified. Nothing promises a node the same shards, the wait only prepares the next round, and a node that gets too few still fails. |
| Three stories of hot keys set a window of 2. Two stories of waiters send a write on two shards. A pipeline's buffer has a new bound, and its adds may overlap. | As strict, for behaviour that was changed on purpose. |
| The fault harness counts a pipelined command's 3 seconds from when it was sent. The simulator judges every Redis reply, takes the time from its own clock, and excuses no diverged replica. | Stricter. |
| All other changes | As strict. They follow new names, types or messages. |

The simulator's `seeds_that_once_failed` kept its numbers, but every change to the workload gave those seeds other runs, so it no longer replayed those bugs. It has since been replaced by the first group of faults in `scripts/mutants.d`, which plant such bugs again.

## The first check

Someone who had not written or read the code listed what the README and the
documents promise, wrote a load and a checker from that list alone, and ran them while nodes failed. A second such person repeated it all
on the round's last code, 457dbc7. That checker is not in this repository; [the fault harness](../../docs/guarantees.md#checking-for-yourself) is the one that you can run.

In that first check the five promises held, and no answer was wrong. One small promise about `--never-grown` did not hold, and was reworded.

### How

Clients only write down what they sent, what came back, and when. They send transactions with and without IDs, resends, racing bodies under
one ID, `OUTCOME`, `PEEK`, `WATCH`, pipelines, snapshots, expiring keys, and purchases of goods that sell out. Afterwards the record and the
final state are judged against each promise. Five nodes hold twelve shards. A backup taken among the faults is restored into five shards and judged too.

- **On one machine,** 18 faults a run: one, two and all nodes killed; pauses; both overlapping; SIGTERM; an empty, an old and a corrupted disk;
  an empty or old disk beside a lagging replica while the third is away; a node added and one decommissioned; a node killed during a backup.
- **On three virtual machines,** with TLS, two for the nodes and one for the clients: 3 power cuts of one machine and 5 of both, which drop
  unsynced writes; slow syncs; two-way and one-way partitions; a pause; a full disk; clocks 37 hours apart; an empty and an old disk; a node added and one decommissioned.
- **Probes** try the documents' examples, limits, errors, commands, security, retention and runbook, and time promise 5 with a stopwatch.

| commit | where | operations | commits with IDs | result |
|---|---|--:|--:|---|
| 401a995 | three machines | 373,970 | 55,079 | **not strictly serializable**; the rest held |
| e87fcef | one machine | 596,686 | 64,574 | held |
| 9ac9c6e | one machine | 589,068 | 62,092 | held, as did a second run with little memory |
| 457dbc7 | one machine | 626,116 | 68,829 | held |
| 457dbc7 | one machine, `--memory 128MiB` | 614,940 | 69,362 | held |
| 457dbc7 | three machines | 381,223 | 61,830 | held |

The table leaves out shorter runs, and those made while the checker was being written. Each run on 457dbc7 was made once.

### What held on 457dbc7

The figures count assertions, of which one operation may yield many.

| promise | one machine, both runs | three machines |
|---|--:|--:|
| 1. Acknowledged commits survive | 493,286 | 181,539 |
| 2. Reads are whole | 4,980,910 | 1,386,671 |
| 2. Reads are fresh | 2,216,282 | 643,378 |
| 3. One outcome for each ID | 678,292 | 213,644 |
| 4. A minority refuses | 880 | 288 |
| 4. The other shards serve, judged from 4 s into a fault | 2,261 | 1,344 |
| Serializable | 3,519,447 | 1,120,117 |
| Strictly so, while clocks agree | 2,857,425 | 776,158 |
| What is refused or aborted has no effect | 2,236,375 | 661,039 |
| Nothing is oversold, and no serial number repeats | 49,761 | 18,250 |
| Reasons for aborts are true | 407,338 | 104,141 |
| A backup is one moment, with its outcomes | 1,377,451 | 515,358 |
| A running node replies within 3 s | 1,526,582 | 496,208 |

So did `IDREUSED`, `PEEK`, `WATCH`, the order of pipelines, moves between collections, expiry, pinned snapshots and the list of errors.
The slowest reply of a running node took 2.46 s. A node that left a `PING` unanswered for half a second did not count as running.

**Promise 5:** with nobody asking, the 351 to 516 claims of a killed or paused coordinator were gone in 1.41 to 1.57 s.

The other probes passed. Some were added for what the documents had come to promise meanwhile: 23,268 replies with no error while the
other nodes were restarted with SIGTERM, a decommissioned node that exits, and replicas rebuilt after `--dead-after`.

### What was found

- **Reads were not strictly serializable, even with one clock.** A shortcut let a read step below a commit that was being logged. It showed in
  4 of 4 full runs, after 100,000 seeds of the simulator had missed it. c9bf174 removed it; [fast-reads](fast-reads.md) tells the story.
- **One start with `--never-grown` is not always enough.** A copied lone node that is started with it, acknowledges a write,
  and is killed with SIGKILL at once, may refuse to serve on its next start, and ask for the flag again. That happened in 3 of 4 such trials, on
  9ac9c6e and 457dbc7, and in none where it had run for a further second or was stopped with SIGTERM. It gives no wrong answer.
  The code was left as it is, since it errs on the safe side, and the documents were corrected (7972f17). It has [since been fixed](../bugs/simulator/first-seeds.md#--never-grown-had-to-be-given-twice).
- **`status` on another node may briefly list a decommissioned one,** for at most 0.33 s in five idle trials. Nothing promises that `status` is fresh,
  so the check was wrong, and was replaced (below).

### The checks can fail

- Each of 26 faults planted in a real record was caught under its own promise, again on a record from 457dbc7.
- Rolling back every node's disk at once is caught. That is repeated with each full check.
- With `fsync` made to do nothing, one power cut of both machines broke promise 1 7,693 times (401a995).

### Changed fault tests, read by someone else

These follow the two readings in [invariants](invariants.md#changes-to-fault-tests-checked-afterwards).

| change | verdict |
|---|---|
| This checker's test of `decommission` asked any node's `status` at once. Now the departed node and one more are killed at once; the node that was asked must already not list it; and 4 s later none may, and all shards must serve. | As strict about what is promised, and it tests the data and not only the report. An early return that `status` also hid would be caught only if the second victim shared the shard. |
| The simulator excuses a false `WATCH` only if a key of that shard really went | Stricter. A delete that removed nothing is no longer an excuse, and the excuse for elections is the same. |
| *dead-coordinator* waits 350 ms before it believes `INFO`'s count of intents | As strict. Counts are taken every 250 ms, and the wait is inside the 5 s. A worker starved for longer could still show an old zero: the first count is noted, but not required to be above zero. |
| The flood of guesses is restored | As strict as the first: 150 guessers, 20 trades and the same bound. |
| A simulated calm ends only on a `status` whose live nodes are the ones in service | Stricter: one more condition within the same limit. |
| The simulator accepts `IdReused` for an ID that was retired before anyone heard its outcome | As strict for IDs that cannot be retired, and narrow for the rest. It does not ask that the other body was sent in time, or that the log's owner is not this very body. |
| The simulator accepts `Expired`, in its audit too | As strict for IDs without a UUIDv7. **Too lax for the rest:** such an ID may be called expired at any age, even if no period was ever set, and may later be given an outcome. |

The last two were tightened in a copy of 457dbc7, on each of those four points. Seeds 0 to 6,000 passed, with 146,319 answers of `Expired`, so the gaps
hid nothing there. Someone else then read the tighter checks, and they went in with 7972f17.

### Not checked

- Any speed figure, and anything in [scaling](../../docs/scaling.md) beyond six nodes. The load was a few thousand operations a second, on about 40 MiB of data.
- Overload, and the bound of `--memory`: no node had more than 103 MiB resident, so it was never pressed.
- Real disks and real power cuts, a stalled disk, and a partition in which both sides reach a third node. Losing the shard map's group happened only by chance.
- The client libraries and stock clients' resends; Redis's behaviour where the documents are silent; the tutorial, `make demo` and `deploy/`.
- Zones, `--strict-recovery`, `--copy-rate`, the order of settings, and that a directory of another format is left unerased.
- Client certificates, their renewal, securing an open cluster, and logins over HTTP.
- The 32 MiB limits, retention under load or clock jumps, and that readers share status lookups.

The project's own tests cover some of these; [guarantees](../../docs/guarantees.md) says which.

After a last change, to the allocator (78ec02d), the part on one machine was run once more, with the same result: everything held but the old wording about `--never-grown`.

## The second check, on 88d49ff

Another checker, who had not read the code or the project's fault tests, listed what the documents had since come to promise, and extended
the recorder. It ran on e292ac4, and again, whole, on the final binary. **There no commit was lost and no answer was wrong. Two checks failed,
G and H below, and were not run again.**

What is new in the record:

- Requests go by RESP2, RESP3, inline and `ASYNC`, about a third by `ASYNC` on connections that many clients share and sometimes drop.
- Hashes and sets of up to 4,096 fields grow, shrink, and are read, scanned, copied, renamed, replaced, expired and deleted whole. Every reply
  is compared with a model. Others have many writers at once, in no order.
- Nodes stop gracefully, are killed while they hand over, and are hurt while they take their leaders back. Partitions can be partial.

| run | operations | commits with IDs | faults |
|---|--:|--:|---|
| one machine, five nodes, data in memory: once with TLS and partitions, once with 128 MiB | 1,820,254 | 347,163 | 46 scenarios: kills, pauses, SIGTERM, empty, old and damaged disks, a node added and one removed, a backup |
| a machine for each of six servers, and one for the clients; TLS, 256 MiB | 795,049 | 106,622 | 11 power cuts, 5 of them of every server; 4 partitions, a pause, SIGTERM, an empty disk, an old one, two full ones, slow syncs, clocks 80 hours apart, a node added and one removed, a backup |

| promise | assertions: one machine | separate machines | |
|---|--:|--:|---|
| 1. Acknowledged commits survive | 899,945 | 319,046 | kept |
| 2. Reads are whole | 6,605,729 | 2,745,015 | kept |
| 2. Reads are fresh | 3,124,853 | 1,249,040 | kept |
| 3. One outcome for each ID | 1,176,079 | 425,847 | kept |
| 4. A minority refuses | 1,610 | 1,045 | kept |
| 4. The other shards serve | 3,238 | 2,091 | kept |
| 5. Settled in 5 s | 5,190 | 3,787 | kept; by the stopwatch, with nobody asking, in 1.3 to 1.8 s |
| Serializable | 5,494,051 | 2,001,863 | kept |
| Strictly so, while clocks agree | 4,003,472 | 1,501,187 | kept |
| A refusal has no effect | 3,124,868 | 1,278,808 | kept |
| `PEEK` | 70,342 | 32,573 | kept |
| A reply in 3 s | 2,303,107 | 1,040,301 | kept: 2.51 s at worst |
| Expiry | 411,252 | 151,216 | kept |
| Snapshots and backups | 2,529,781 | 949,487 | kept |
| `ASYNC` | 812,945 | 381,237 | kept |
| Hashes and sets of every size | 1,411,940 | 506,544 | kept |
| On SIGTERM, clients of other nodes see no error | 154,112 | 46,933 | **failed 14 and 7 times (G)** |

The first check's other promises held too, as did probes of the limits, of rights under `ASYNC`, and of deleting hashes of 600,000 fields.

### What it found

- **D. `ASYNC` refused commands that its description allowed,** such as `SET ... EX`. The description now lists them.
- **E. Reading a hash too large to return mostly got `OVERLOADED`,** which says to try again, and not the error that names the limit. Fixed in 5519d18.
- **F. `PEEK` gave nil for a commit that had been acknowledged,** once in 34,405 under partial partitions. A leader that had been cut off and
  replaced still answered. Fixed in fffc8bc. A new test puts 26 kinds of question to such a leader: 77 of 2,184 answers were wrong before, all
  of them `PEEK`s, and none of 1,976 on the final binary.
- **G. Clients of other nodes got `OVERLOADED` during graceful restarts.** They were trades on six hot accounts, and `SNAPSHOT BEGIN`. The load
  saturates those accounts, and the same requests got the same error before the restarts, so the restart is probably not the cause; the record cannot
  show that. A further run at about a quarter of the rate had no error in 71,181 requests over six restarts. It follows that a congested key can keep a snapshot,
  and so perhaps a backup, from starting.
- **H. TLS depends on wall clocks,** although the page on commands said that only expiry does. A node whose clock was set back 50 hours, to before its
  certificate was made, refused new connections from peers and would not restart. So the cluster was not healthy at 2 of 16 looks. All shards served,
  and it healed once the clock was right.

On e292ac4, with the machine's cores four times oversubscribed, two replies of 1.2 million took 3.03 and 3.12 s, and G's check failed 266 times,
some of them with `UNAVAILABLE` or `UNKNOWN`. Neither the slow replies nor, in a graceful restart, those two errors came back on the final binary, and no fix was aimed at them.

### The checks can fail

All 46 faults planted in a real history were caught under their own promises, 20 of them new. Rolling back every node at once is caught.
After D, the recorder was changed to resend plainly what `ASYNC` refuses, and one new probe to accept any refusal of `ASYNC TTL` where it had wanted `NOPERM`.
Nobody else has read those two changes. No existing check was loosened.

### Not checked this time

Any figure of speed, the client libraries, zones, `--strict-recovery`, client certificates and their renewal, a change of format, the priority of compaction,
the limit of a million fields in a block, `ASYNC` with large replies, memory under a bulk load, and more than about 100 MB of data.

## The third check, on 2022aed

After the round's last fix a third checker repeated the second check, unchanged and once. **No commit was lost and no answer was wrong. H failed again, and nothing else did.**

| run | operations | commits with IDs | result |
|---|--:|--:|---|
| one machine, the same two runs | 1,814,420 | 362,437 | all held, as did the probes; all 46 planted faults were caught |
| seven machines, 11 power cuts | 773,890 | 113,981 | all held, but the cluster was not healthy at 2 of 16 looks (H) |

- **G** did not show in 265,894 requests over 11 graceful restarts. Nothing was changed for it, so it is not fixed; the reworded sentence fits both records, if a `SNAPSHOT BEGIN` counts as a use of the overloaded key.
- **H:** all shards served, and the node came back once its clock was right. The reworded sentence is true, but leaves out that such a node also refuses to start.
- **The last fix.** No client can make its hashes: a key or field of 60,000 bytes is refused, since the limit is 4 KiB. So `redis-cli` tried what is allowed: 600 fields with a key,
  or names, of 4 KiB; 1,024 with both; and 600 values of 60,000 bytes. Each was deleted alone and across shards, replaced, and left to expire, before and after all nodes were killed. All 129 checks held.

It also read four changes to tests. It planted no faults in them.

| change | verdict |
|---|---|
| The recorder resends plainly what `ASYNC` refuses | As strict about data, but **weaker in one place:** it would not notice a command that is wrongly refused, and the probes try only a few. So 90 forms were tried against the documented list: 60 were taken and 30 refused, all rightly. |
| A probe accepts any refusal of `ASYNC TTL` | The old one was wrong, since `ASYNC` takes no `TTL`. As strict about leaks, though it could name the error. That is the same for a permitted key and a forbidden one. |
| `a_leader_whose_log_stalls_does_not_wait_for_its_transferee` (878123b) | As strict as the older story was: the same stall and 1.5 s, with transferees never ready. It rules out a wait of 4 s, but perhaps not one of 0.4 s. |
| `a_deletion_too_large_for_one_entry_is_refused_whole` deletes five hashes, not one (2022aed) | As strict: the same 600 rows and refusal, and all five must stay whole. The old case is now meant to succeed. |

## The fourth check, after the work on overload and slow nodes

One checker wrote a new recorder from the documents alone and ran it five times. A second, who wrote neither it nor Tallyport, reviewed it and ran it again.
**No run showed a lost commit or a wrong answer. No run passed either: promise 4 failed in all but one, and that one failed for the recorder's own reasons.**

Five nodes hold 16 shards on one machine. Clients send 1,500 operations a second, or up to 30,000 in an overload, many of them on eight hot counters, over plain,
pipelined and `ASYNC` connections. There are up to 21 phases: kills, pauses, cut links, lost majorities, and empty, old and damaged disks. Then all nodes are killed
and restarted, and the recorder asks for the IDs and reads the keys. The record is checked for the five promises, strict serializability, refusals without effect,
true reasons for aborts, a reply within 3 s, and recovery without an operator. From run 6 on, each run caught all twelve faults that were planted in copies of its record.

| run | commit | seed | operations | failed checks of "other shards serve" | a reply within 3 s |
|--:|---|--:|--:|--:|---|
| 1 | "Document slow nodes and events" | 1 | 633,092 | 272 | held on plain connections |
| 2 | "Say that a node's own large transfers do not make it slow" | 1 | 983,064 | 2 | held |
| 3 | the same | 2 | 882,329 | 4 | **failed 293 times** |
| 4 | "Document admission control, the lock table and counter delegation" | 1 | 1,013,135 | 59 | unsure |
| 5 | "Limit the edits of large strings that a shard has under way" | 1 | 1,407,186 | 0 | unsure |
| 6 | "Let a simulated link that is no longer choked deliver its backlog" | 1 | 1,588,282 | 85 | unsure |
| 7 | "Find a node that loses packets from TCP's retransmissions" | 1 | 1,630,380 | 165 | held |
| 8 | "Record slow nodes, overload, stalls and power loss on nine machines" | 2 | 1,369,669 | 156 | unsure |
| 9 | "Count a failed learner as a missing voter, instead of waiting for its removal" | 2 | 1,523,299 | 146 | held |

"Unsure" means that some replies were late, but by no more than the recorder itself had stalled. Other work shared the cores, most heavily in runs 1 to 6.
Runs 2 to 5 used a weaker check (below), so their counts are too low. Run 5 also failed promises 1 and 3, because the recorder ran out of time before asking for
133,473 IDs. When the same nodes were asked for the 2,125 of those that could have committed, the values agreed. In runs 6 to 9 every ID was asked for, and every other check held.

### What it found

- **A transaction on hot counters can get `UNKNOWN` although every shard has a majority.** It reaches the coordinator's deadline of 2.25 s. In samples of `SLOWLOG` from all phases,
  the longest stage of most slow `UNKNOWN` replies was the wait for a lock. "Answer OVERLOADED when a request's time ran out in a queue" made it rarer, but did not end it:
  before any fault it happened 12 times in run 6, twice in run 7, never in run 8, and at least once in run 9. The `UNAVAILABLE` replies that earlier runs counted against promise 4 did not recur in runs 6 to 9.
- **A pipeline of contended commands drains slowly after an overload.** In runs 6 to 9, 84, 164, 156 and 144 requests sent 5 s or more into another node's pause got no reply, because the client
  hung up on 8 s of backlog. So did two during a cut link in run 9. The eight connections examined were still answering, 43 to 93 commands in those 8 s, with single waits of up to 2.1 s. This is not fixed.
- **Some replies took more than 3 s:** up to 4.6 s in run 3, on starved cores. In runs 6 and 8, 87 and 212 took up to 3.4 and 4.1 s under overload, and the record cannot say whether a node or the recorder was late.

### Changes to the check

The first checker changed the check twice after failures. The second found that **neither change was as strict as before**, and corrected both before run 6. Nobody else has read the corrections.

| change | correction |
|---|---|
| After run 1, promise 4 excused requests on a pipeline that the recorder had hung up on, and failures from half a second before the next fault. The 3 s bound was extended to pipelines, but "unsure" passed. | Hanging up counts again. A failure is excused only if it came after the next fault began. "Unsure" fails the run. |
| After run 5, refused IDs that the last pass did not reach in 50 s were only noted. | The pass has 240 s, and every ID must give its outcome after the last restart. |

The first checker also appended three phases. The second changed no workload, fault or seed, but read each node's `SLOWLOG` every two seconds.

### Not covered

The release build, separate machines, power loss and failed syncs (the data was in memory), full or stalled disks, clock jumps, one-way, lossy or slow links, the eviction of slow nodes,
`WATCH`, expiry, snapshots, `SCAN`, backups, `recover`, retention, changes of membership, bounds on memory, the 3 s bound under `ASYNC`, and any figure of speed.

## Release 0.3.0, on separate machines

A checker that had not read the source recorded 6.9 million requests to `7a992524`, with 1.2 million commits, in one run. There were 54 servers of 2 cores in three zones, so frames were relayed. **It found no lost data, wrong answer or crash.** It had first caught all 17 records that were doctored to test it.

The faults were real power cuts of nodes, of zones and twice of every server; partitions of a node, of a zone and of random halves, some of them one-way; and pauses of a node and a zone.

| promise | what the record showed |
|---|---|
| Commits last. | After the last power cut, every key matched a replay of all commits. |
| Reads are whole and fresh. | Each of 1.5 million reads matched one permitted moment, and 400,000 failed guards were true. |
| An ID has one outcome. | None changed, 11,052 that had been in doubt included. No ID that was only refused had an effect. |
| Shards fail apart. | All 30,648 probes of shards without a majority went unserved. From 5 s into each fault, all 69,959 others were served. |
| A dead coordinator's work is settled in 5 s. | No intent was older than 1.3 s after the power cut of a node or a zone. |
| Collections, scripts and overwrites on hot keys, and lifetimes | Every committed reply matched the replay. |
| The feed, in three parts | Its 1.3 million lines were whole and in order, with no gap or repeat. |
| A continuous backup | Twelve exports matched, ten of them at cursors. |

Seven percent of requests got `OVERLOADED`. The run left out writes without IDs, `MULTI`, `ASYNC`, pub/sub, restores, wrong clocks, old or full disks, splits, changes of members, TLS and the peak's load.
