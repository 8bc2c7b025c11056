# Recovering from a lost majority

**Conclusion.** `tallyport recover` rebuilds a shard from one survivor by one edit of the shard map, and only when an operator accepts the loss.
It keeps the survivor's whole log, lists the transactions that are left half applied, and fences the lost nodes.
The one tail that it discards begins with [a split's cut that is proved never to have committed](../bugs/recovery/revived-cut.md).
It also [keeps the other survivors as voters, and names each new history](fencing.md).

A shard that lost two of its three disks was lost for good, although the third disk usually held every commit. The planner repairs only a group
that has a leader, and in a cluster of three the shard map's own group was lost too. A backup needed every shard, so even the healthy shards could
not be saved. An outside check showed this by killing two nodes and deleting their directories.

Forcing a Raft group to go on is the easy part. The hard parts are the transactions that span a rebuilt shard and a healthy one, and the
"lost" node that somebody starts again.

## What others do

| system | how | what we took, and what we left |
|---|---|---|
| etcd, `--force-new-cluster` | One member restarts with a flag, discards the entries past its commit index, and appends and commits the removal of the others. | We append and commit a change in the same way, but keep the tail. |
| TiKV, online unsafe recovery | The placement driver collects a report from every store, plans, and has the stores carry the plan out. All failed stores must be named at once, and one that is up is refused. | We took the online plan and both refusals. Our planner may itself be lost, so any node must be able to run it. |
| CockroachDB, `debug recover` | A plan names one survivor for each range, and is applied at a restart. Its issues 74134 and 74681 tell of dead nodes that came back. | We took the single survivor and the review before applying. We made fencing part of the same change of the map. |

## The design

A recovery is **one edit of the shard map**. It marks the lost nodes, and gives each affected group a single source replica and a new term. Nodes
then do what they always do with a map, so an interrupted recovery has either done nothing or finishes by itself. The run that plans the edit has no
timer and moves only when the command polls it.

- If the map's group has its majority, its planner commits the edit. If not, nothing else can change the map, so one node edits the newest copy that any
  survivor holds and founds a new group for it. We considered always founding a new group, which would be one path and not two. But a live planner could
  then finish a move between the survey and the edit, and the new map would ask for a replica that had been deleted.
- The new term is the group's generation times 2^48, and a recovered map's version leaps to the next multiple of 2^48. Every existing comparison
  then prefers the recovered side, with no epoch field in any message. The term cannot be "the survivor's, plus one": the lost pair may be ahead of it.
- Every member must answer or be named. A member that missed the recovery would still trust the lost nodes.

The figures below count the seeds, out of 1,000 from `simulate run --disaster`, in which something happened at least once. In each, two or three nodes
are lost under load, and in seven of ten a survivor has been cut off first. That is far harsher than life, so only the differences mean anything.

## Keep the survivor's tail, or discard it

A follower learns that an entry is committed only with the next message, so its last entries are usually acknowledged commits. But a survivor that was a
deposed leader may hold entries that the group never committed, and keeping them revives transactions that other shards have aborted. We built both.

| | an acknowledged commit is lost | a transaction is half applied |
|---|--:|--:|
| Discard what is not known to be committed | 654 | 297 |
| **Keep the whole log** | 484 | 136 |

The first is the commit "Try discarding a survivor's uncommitted entries, as etcd does". We also thought of cutting the log at the first entry that another
shard proves uncommitted. We did not build it: the proof is inferred from the order of rows, it was once wrong (see below), and a wrong cut loses acknowledged commits.

## Finding the broken transactions

The obvious source is the ledgers: open intents whose anchor is rebuilt, and records whose participant is. That misses most of the damage. A healthy shard
forgets a transaction three seconds after resolving it, and a survivor that was behind missed transactions that were fully resolved. So each shard also
**reads its own Raft log** from disk, where the intents and records still are, and compares it with a summary of what the survivors know. Nothing is added to a commit.

| | seeds that fail the check |
|---|--:|
| Ledgers and unapplied entries only | 132, with a half-applied transaction not listed |
| Logs too, but no repair | 68, with a transaction half applied that could have been whole |
| **Logs, and repair** | 0 |

The repair is for a survivor that has an intent and not its resolution. The lost replicas told the anchor that it was resolved, the anchor dropped the record, and the
rebuilt shard would now be told "too old" and abort. The record is still in the anchor's log, so the outcome travels in the map and is applied before the new leader can ask.
The other two cases cannot be repaired, because a participant's steps are logged only on that participant, and the anchor's only on the anchor. Copying them
into every transaction record would make each trade pay for a disaster.

On five real nodes, with one stopped for two seconds under load before two others were killed, reading back the keys of all 4,820 transactions found 1,059 half applied.
The listing named exactly those. With 25 seconds of `peak` at 2,000 trades a second missed, it listed 25,779 in 4.5 s, and the recovery took 7.1 s. An idle cluster takes
2.4 s and under 6 s, nearly all of it spent making sure that the lost nodes are silent. These are single runs on three shared cores, with a build that was not fully optimised.

## Keeping the lost nodes out

The high term protects the rebuilt group, but two returning nodes would still elect each other and serve clients from the old data.

| rule taken out | seeds that fail the check |
|---|--:|
| Members drop a lost node's messages and tell it so | 139 |
| A starting node speaks to up to eight members that it might otherwise never contact | 1 |
| A node that has been told writes it down | 920 |

A lost node exits and keeps its files. If they are damaged, it is not allowed to set them aside and rejoin as other nodes do, since they may hold the only copy of what was lost.

## Partial backups

A pinned snapshot waits for its shard's open intents, and an intent whose anchor is down never ends. A partial pin therefore skips those. The command writes
the partial backup without being asked, since some backup is better than none during an outage, and exits with 3, so that a script does not mistake it for a complete one.

## What went wrong

The simulator's checker reads back every transaction and compares the truth with the listing. It found all of these but the last.

- **A survivor was taken for nothing.** A node that has just restarted reports no replicas for a moment, and the plan was to restart its shards empty. Absence from a report
  now proves nothing: each replica that the map gives to a live node must answer for itself.
- **The threshold was trusted too far.** A shard refuses attempts older than its threshold, so we assumed that lost entries held none. A deposed leader had raised it in entries
  that never committed. The first fix then forgot intents resolved in those same entries, and accused dozens of whole transactions.
- **An aborted intent looked applied,** because another transaction had just written the same counter. The fix, by timestamp, then made an applied intent look
  aborted when two shards issued the same timestamp.
- **Two attempts of one transaction filled each other's gaps,** one revived from a tail and one retried, and each was listed as half applied. They are now one entry, in doubt.
  Our first way of matching them joined unrelated transactions that shared a counter.
- **An intent older than the log** was passed over in silence. The listing now says that it may be incomplete.
- **A restarted survivor seemed to have committed nothing,** on real nodes, because its saved commit index was stale.

After these, 20,000 seeds passed. The rarest of the faults had shown in one seed of 20,000, so others of that kind may remain.

## What `status` and `decommission` say

A recovery cuts a group's target down to one replica, and `status` compared each group with its target. So it said "HEALTHY, 0 under-replicated" with one copy of everything.
Always wanting three would make a cluster that was formed with one node unhealthy for ever. Counting the lost members was argued too, but it asks a cluster of two for a third node once
it has replaced one. Instead the recovery writes down how many replicas the group had. `status` says `DEGRADED` until it has them again, and how many nodes to add. Files in quarantine stay until then too.

During a lost majority, `decommission` told the operator to add a node, which cannot help. The status request now says whether any group without a leader has at most half of its replicas
on nodes that answer, so that an election is not mistaken for a loss. The command then refuses and names `recover`, as `status` does.

The runbook's way to read the lost disks had never been run, and did not work, because the note that a node was lost went with it into the new cluster. `--new-cluster` now clears that note.
`recover` also refused to work on such a copy while the original ran, since it took the original's nodes for its own. It now compares cluster IDs.
