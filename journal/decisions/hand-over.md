# Handing a shard to another node

**Conclusion.** Before a planned leader transfer, the transferee follows the log and warms its cache, which cut the pause from 10 to 27 ms down to 2 to 7 ms.
When this was last measured, at `88d49ff`, reads were still over budget for about 15 s as a node returned under load.

When a node came back, the read budget (p99 5 ms) was broken for about ten seconds ([endurance](endurance.md#losing-a-node)).
The guess was cold caches. **That was the smaller part.**

Unless it says otherwise, runs here are `peak` at 14,000/s on 12 cores of a quiet virtual machine, with a node killed and started again 10 s later:

    OUTAGE="3 10" scripts/bench peak --rate 14000 --duration 27

A scratch build also logged each step of a leader transfer, each turn of over 3 ms with its page faults, and each read of over 5 ms.
There are 70,000 reads a second, so **700 slow ones break a second's budget.**

## What it really was

| cause | measured |
|---|---|
| Raft passing the lead | 2 to 8 ms |
| The winner waiting for its engine to store the log | 4 to 21 ms |
| Reading the ledger, and then parsing its 3 seconds of records | 4 to 9 ms, and 2 to 15 |
| Coordinators hailing a candidate, being turned away, and trying at their next sweep | up to 10 ms (from the code) |
| Every Resolve of those 3 seconds being sent again | not timed |
| All inherited pages being collected together, 3 s later | a turn of 20 ms, just then |
| One turn of the returned node, as its clients came back | 37 and 41 ms |

A shard that stops soon stops nearly all reads, since pipelines and snapshots span shards. Each leader transfer made 1,000 to 4,100 slow reads.

## What was built

The transferee **rehearses** while the leader goes on serving ([`leader_transfer.rs`](../../core/node/src/replica/leader_transfer.rs)).

- **It follows the log.** It reads the ledger from a view of its engine, and applies each later entry to that ledger and to a cache
  ([`transferee_warm_up.rs`](../../core/shard/src/transferee_warm_up.rs)). A key stays until the engine has it and no load replaces it, which are a leader's own
  rules. So once its first entry commits it opens, with nothing to read or wait for.
- **It loads what the leader has cached,** 32 keys every 4 ms on each worker. It is told names and never values, so a list of warm-up keys cannot make it wrong.
- **The leader waits** for that up to 4 s, 0.4 s after SIGTERM, and not at all if its disk is stalled or full.
- **Callers are told at once** when the leader is deposed, and the transferee holds their leader pings until it opens.

Three changes help after a crash too. The log says which page is the first that is still owed an acknowledgement, so only Resolves from
there on are sent again. Inherited pages are collected over many sweeps. And a node enlarges its table of file descriptors before it starts
threads: the 40 ms turn looked like Linux doing so, and has not been seen since.

## Which part matters

One build, one sitting, each node with two workers on its own four cores. A second's read p99 was 2 to 4 ms before the kill, and mostly 3.5 to 5.7 on two nodes.

| | from passing the lead to serving, ms | slow reads a leader transfer: median, most | worst second's read p99 as leads return, ms |
|---|---|---|---|
| no rehearsal | 10 to 27 | 850, 2,700 | 15 |
| following the log, with a cold cache | 6 to 9 | 360, 710 | 7.2 |
| and loading 32 of the leader's keys every 1.5 ms, two runs | 3 to 8 | 66, 830 | 11, 8.0 |
| **the same every 4 ms,** and waiting until all are loaded, two runs | 2 to 7 | 9, 290 | 6.3, 7.5 |

Following the log is most of the gain. Loading removes most of the slow reads that are left at the leader transfer, but makes some of its own beforehand,
so here, where the data fits in memory, **a second's p99 does not show that it pays.** It stays for data on disk, where a miss costs far more; that was not measured.
The slower pace takes 3 to 5 s a shard instead of 1 to 2, so a leader's 4 s may now run out first.

## The budget is still not kept

Commits resume in about a second, no request failed in any run, and in the three that were audited every coin, item and ID was in its place.
But at this rate **two nodes alone are at the edge of the read budget,** with a p99 of 4 to 7 ms in most seconds, so whatever the return adds breaks it.

With three workers on a node's four cores, the faster pace did real harm. In three runs (`OUTAGE="6 15"`, at `2dc4f6b`), the read p99 was 4 to 8 ms while the node
caught up, and the worst seconds as its leads returned had 28, 21 and 22 ms; transactions reached 28, 23 and 23. That is why the slower pace was chosen.
It was then measured with three workers, at `88d49ff` and 70% of the best rate (`OUTAGE="6 15"`, 19,000/s for 45 s):

| a second's p99, ms (transactions / reads) | first run | second run |
|---|---|---|
| before the kill, at worst | 6.3 / 5.2 | 7.1 / 4.7 |
| longest time without a commit, ms | 649 | 743 |
| on two nodes, from the fourth second or so | 7 to 23 / 4.5 to 19 | 8 to 13 / 4.9 to 9.5 |
| worst as the node starts and catches up | 24 / 12 | 24 / 12 |
| worst after that, some ten seconds after it started | **37 / 45** | **26 / 26** |
| seconds running with reads over budget, from its start | 17 | 15 |

No request failed, and every answer checked. The rate is higher than before, so the paces cannot be compared, but **the slower one has not cured the return.**
A run at 21,000/s on a busy machine was void, its generator being late. It had a p99 of 2.7 s over all, and thousands of requests counted as failures.

Most of the long turns that remain take 3 to 5 ms and several hundred page faults, at about 7 µs each on this machine. Growing tables are the likely cause.
On separate machines, commits used to dip for three seconds as a node's leads returned. In a [later run](scaling-runs.md#one-machine-loses-power), on fifteen, they did not.

## A weak leader could not hand over

On 40 machines at 400,000 trades a second, 1.8% of requests failed for 85 seconds, and then none did. One machine had lost five of its eight cores. The planner took its leaders away within seconds, and it still kept three to five of them.
Its log shows five attempts on one shard in 50 seconds. Each was given up after 300 ms, while its round trips took 200 ms at the least. The transferee is invited only once it has answered the last entry, so a leader that is busy and late could never finish.

An attempt now also gets twice the time that its last entry takes to be answered by any follower, counting at most an election timeout. A healthy leader's attempts are as short as before. A late one can pause its shard for 1.7 s, and still serves for half of the time.
The first try counted until that entry committed. It failed `in_a_bulk_load_a_leader_whose_log_lags_stays_while_its_followers_commit_for_it`, because a leader with a stalled log then waited long for a transferee whose log had stalled too.

## Not built

- **Forwarding requests to the transferee** would save about a round trip more. Work that is parked in the old leader would still have to be sent again.
- **Followers that always follow** would make a crash as cheap, for three times the cache and a share of a leader's work on every replica.
  After a crash the caches are still cold.
- **Keeping a backup through a change of leader.** A deposed replica could go on serving a finished pin, but a dead one cannot. For that, the pin and its
  patch must be a log entry at which every replica freezes a view, and the lead must then not go to a replica that has restarted and lost its own.

## Tests

Stories in [`leader_transfer.rs`](../../core/shard/tests/protocol/leader_transfer.rs) and [`leader_transfer.rs`](../../core/replication/tests/group/leader_transfer.rs). A standby takes office in about two
simulator seeds of three. With a rule taken out, of 300 seeds: evicting what the engine lacks fails 1, letting a load replace a head 5, and a wrong
first owing page 253. Not dating a followed deletion fails none, and only its story. Letting a snapshot look back through a vast hash's deletion fails 27.

The simulator excuses a false `WATCH` on a missing key after an election, and knew an election by the reading of the ledger, which a transferee does
earlier and in another way. Four seeds of 400 failed for that. It now goes by a term's first log entry.
