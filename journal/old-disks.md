# A replica that comes back with an old disk

Raft is safe only if no replica forgets. Suppose that A and C commit a trade while B is away, and C is then restored from last night's
copy. If C votes for B, the trade is gone. If C votes twice in one term, there are two leaders. And raft-rs panics on the first
heartbeat that commits past the end of its log, which takes down every group on the thread.

An empty disk is easy: a node's ID lives on its disk, so it is a new node, and joins each group as a learner that never votes before
it has a snapshot. An old disk still has its ID, and looks just like one that has only restarted.

## Options

| option | verdict |
|---|---|
| Clamp the heartbeat's commit and carry on | Tried in an earlier study: no panic, and the follower catches up. But it votes as if it had forgotten nothing. |
| Treat every restart as a new member | Argued. Safe, but each restart copies all the data, and a whole cluster could never restart. |
| Always wait for every other replica | Safe. But one dead and one restarted replica stop a shard that has a majority. Kept as strict recovery. |
| Believe any replica that says it leads | Argued. A deposed leader says so too, and together with a replica that forgot electing its successor it is a majority again. |
| **Ask, and wait for the missing only if something looks wrong** | Built. |

## What a restarted replica does

It is silent: it casts no vote, accepts no entry and confirms no leader. It asks the other voters for their term and the end of their
log, and a leader also says which entry it last saw this replica accept.

| what it finds | what it does |
|---|---|
| A leader of its term or a later one saw it accept an entry that it lacks | The disk is old. It never speaks again, and the node rejoins as a new one. Every heartbeat is checked in the same way. |
| Every other voter has answered, or a leader and a majority without us have | It takes part. |
| Someone is missing, and the files look copied or restored, or recovery is strict | It waits. |
| Someone is missing, and nothing looks wrong | It takes part after 500 ms. |

With no leader nothing can be proved, so taking part has two conditions, which make an undetected old disk merely a slow follower.
It adopts the highest term that it heard of and casts no new vote in it. And until its own log is as good as every answer, it supports no
log, its own included, that is worse than the best. A witness that falls silent stops counting, unless the disk is suspect; the disk stays
suspect across restarts until the replica has caught up.

"Every other voter" means those on its own disk and those named by the witness with the best log, and a list counts only from a replica that
has applied all that it knows to be committed. Logging a change proves the one before it committed, so such a list is at most one change behind
that log. If that change is a promotion, it began a joint state, in which every commit also needs a majority of the listed voters. If it ends
the joint state, the newcomers are listed already. Waiting for learners too was argued and is needless, and a dead one would stop the group.

A restored disk that lists no voter but itself has nobody to ask, and the cluster may have grown since the copy. So it waits to be spoken to.
That also stops a one-node cluster whose directory was merely moved, until its operator says `--never-grown`. Listening for a few seconds and
then serving was argued: it needs no flag, and behind a partition it acknowledges writes that are then wiped.

The entry is compared by term as well as index. An old log can be long enough and still hold an earlier leader's entries, which a
heartbeat would otherwise commit.

## What is not promised

The last row is a choice. A rollback that leaves no trace in the files, and whose only witness is unreachable, cannot be told from a
restart, and can lose a commit. Waiting there would stop every shard that has one dead and one restarted replica. Placement's sync marks
are a second witness, and strict recovery closes the gap for those who prefer to wait. Two old disks in one group are a lost majority.

## What it costs

In the test rig (5,000 seeds, simulated time), a group whose three replicas all restart has a leader after 160 ms at the median and
664 ms at worst. With its leader dead and one replica restarted it takes 802 ms and 1,304 ms: the wait passes inside the election timeout.
A running group pays one more number in each heartbeat.

## Each rule has a test that fails without it

Checked by taking the rule out. The tests are in `core/replication/tests/group/`.

| rule | test |
|---|---|
| a leader's answer condemns the disk | `a_leader_proves_a_disk_old` |
| so does its heartbeat | `a_heartbeat_proves_a_disk_old_when_the_inquiry_goes_unheard` |
| a suspect disk waits | `a_restored_disk_waits_for_the_only_witness` |
| no support for a log worse than a witness's | `a_disk_that_looks_restored_loses_no_commit` |
| no vote in a term that has begun | `a_restarted_replica_votes_in_no_term_that_has_begun` |

## What went wrong

- A witness was held to the first log that it reported. But it reports what is in memory, and a crash can take some of that back, after
  which no log was good enough and the group had no leader for ever. Its shortest report is now the one that counts.
- The disk was vouched for when the silence ended, while the conditions above lived only in memory. See [bugs.md](bugs.md).
- A suspect replica asked only the voters on its own disk, who may all have left. A leader's answer now names the present ones.
