# `recover` waits for a split that cannot finish

**Open.** If a split's child has kept its majority but lost a replica, the listing takes 20 to 30 seconds longer. That wait begins again whenever the child's leader changes. The listing then names the child under `there may be more`. No data is lost.

**How it was found.** Disaster 16014638 failed on `11d591bc`, because the command was still "waiting for the logs of 1 shards to be read" after a minute. The code for [stale cuts](revived-cut.md) had no part in it: the run has none of its inspections.

**The cause.** A healthy shard is audited once its leader has passed a barrier, or has been asked 21 times. A child has no barrier until the handover. Shard 8 had a voter on a lost node, so its parent did not cut, and only the count could end the wait. Each replica keeps its own count, and the planner moved the child's leadership twice for balance. Its leaders were asked 2, 18 and 16 times.

| option | verdict |
|---|---|
| Let a child answer at once, as complete | Argued, and unsafe. If the cut comes between its audit and its parent's, neither lists the intents that the handover carries. |
| Let it answer at once, as cut short | Argued. A child that is about to serve would give a poorer listing than it does now. |
| Audit a child after its parent, and at once if that had no cut | It looks right, but needs an order among the audits and a change to their messages. Not built. |
| Count the questions in the run | It would bound the wait, but changes a message too. Not built. |

The expected failure is `a_split_that_cannot_finish_does_not_hold_up_a_recovery`. It shows the wait, and that it ends under one leader. It does not move the leadership.
