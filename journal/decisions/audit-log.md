# The audit log

**Conclusion.** Audit lines go to the node's ordinary log, from three places through which everything passes, under a budget for each kind.

**The problem.** In a trial of `fd0a86f8`, a failed login, `FLUSHALL`, a backup and a change of retention logged nothing, and a change to the users did not say who made it.

| choice | options | why |
|---|---|---|
| Where lines go | The log, a file of its own, or rows in a shard. | The log has a bounded queue, a JSON form and somebody who collects it. A file needs rotation, and rows cannot record a recovery, when no shard serves. |
| Where a denial is noted | Where its error is written, or where rights are checked. | Rights are checked in sessions and in scripts on other nodes, and also to filter replies, which denies nothing. A script could then hide a denial or make one up, so its session now [notes those itself](../bugs/access/script-evades-audit.md). |
| Where an operator's act is noted | As its call leaves the session, or when it is answered. | The call shows a flush in a block as well as alone, and an answer may be `UNKNOWN` or never come. So a line records an attempt that was allowed. |
| Which `TALLYPORT` verbs count | All but a list of questions. | A new verb is then audited unless somebody decides otherwise. |

`decommission` asks ten times a second, and a backup sends a request for every page, so repeats are left out until a minute's silence.

A trade pays one comparison for each of its steps, and a connection one test of an empty list for each turn. That was not measured.
