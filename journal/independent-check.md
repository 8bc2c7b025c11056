# An independent check of the promises

Tests written beside the code share its blind spots. So someone who had not written or read the code listed what the README and the
documents promise, wrote a load and a checker from that list alone, and ran them while nodes failed. A second such person repeated it all
on the round's last code, 457dbc7. That checker is not in this repository; [the fault harness](../docs/guarantees.md#checking-for-yourself) is the one that you can run.

**On 457dbc7 the five promises held, and no answer was wrong.** One small promise about `--never-grown` did not hold, and was reworded.

## How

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

## What held on 457dbc7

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

## What was found

- **Reads were not strictly serializable, even with one clock.** A shortcut let a read step below a commit that was being logged. It showed in
  4 of 4 full runs, after 100,000 seeds of the simulator had missed it. c9bf174 removed it; [fast-reads](fast-reads.md) tells the story.
- **One start with `--never-grown` is not always enough.** A copied lone node that is started with it, acknowledges a write,
  and is killed with SIGKILL at once, may refuse to serve on its next start, and ask for the flag again. That happened in 3 of 4 such trials, on
  9ac9c6e and 457dbc7, and in none where it had run for a further second or was stopped with SIGTERM. It gives no wrong answer.
  The code was left as it is, since it errs on the safe side, and the documents were corrected (7972f17). It has [since been fixed](bugs.md#--never-grown-had-to-be-given-twice).
- **`status` on another node may briefly list a decommissioned one,** for at most 0.33 s in five idle trials. Nothing promises that `status` is fresh,
  so the check was wrong, and was replaced (below).

## The checks can fail

- Each of 26 faults planted in a real record was caught under its own promise, again on a record from 457dbc7.
- Rolling back every node's disk at once is caught. That is repeated with each full check.
- With `fsync` made to do nothing, one power cut of both machines broke promise 1 7,693 times (401a995).

## Changed fault tests, read by someone else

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

## Not checked

- Any speed figure, and anything in [scaling](../docs/scaling.md) beyond six nodes. The load was a few thousand operations a second, on about 40 MiB of data.
- Overload, and the bound of `--memory`: no node had more than 103 MiB resident, so it was never pressed.
- Real disks and real power cuts, a stalled disk, and a partition in which both sides reach a third node. Losing the shard map's group happened only by chance.
- The client libraries and stock clients' resends; Redis's behaviour where the documents are silent; the tutorial, `make demo` and `deploy/`.
- Zones, `--strict-recovery`, `--copy-rate`, the order of settings, and that a directory of another format is left unerased.
- Client certificates, their renewal, securing an open cluster, and logins over HTTP.
- The 32 MiB limits, retention under load or clock jumps, and that readers share status lookups.

The project's own tests cover some of these; [guarantees](../docs/guarantees.md) says which.

After a last change, to the allocator (78ec02d), the part on one machine was run once more, with the same result: everything held but the old wording about `--never-grown`.
