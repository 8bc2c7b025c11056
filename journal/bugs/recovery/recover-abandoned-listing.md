# The simulator held a recovery to the listing of a command that had changed nothing

The simulator took an interrupted `tallyport recover` to have rebuilt a shard when it was the planner that had changed the map, and so called a true listing false.

**How it showed.** Disaster seed 710003321 failed at `f8f63c8`: a write was listed as applied by the recovery, then as not applied, and was absent.

**The cause.** The first command found the commit in a healthy anchor's log, and was interrupted before it had proposed its plan. By the second, that log had been trimmed and the coordinator was lost, so the write was rightly listed as in doubt and not applied.
The check already allows for that, if the first command changed nothing. But it judged this by the shards' generations since the command began, and the planner had begun a move for balance in its first second.

**The fix.** The [check](../../../tools/simulator/src/disaster.rs) asks whether the map has declared the nodes lost, which every recovery does and nothing else can. What it then requires of the listings is as before.
It no longer excuses a second recovery's interrupted command, so it is stricter there. The [runbook](../../../docs/runbook/lost-nodes.md) now says which of two listings to go by.

**The test** is the seed. With this change alone it takes the same course, and passes.

**Wrong guesses.** The [question to the coordinators](recover-remembered-commit.md) was suspected, but this one was on a lost node.

**The cost.** None. A commit is still lost if the only log that has it is trimmed before a recovery is carried out, and the listing then says that it is in doubt.
