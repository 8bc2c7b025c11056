# An acknowledged trade blocked a healthy participant

An acknowledged trade blocked its keys on a healthy shard, if its anchor lost its majority just after the reply.

`tools/defects/acked_hostage.py` showed it. The coordinator of a parallel commit told only the anchor, and a participant took an outcome from nobody else. In two rounds, the anchor sends its `Resolve`s together with its answer to the coordinator.

It was fixed by [removing parallel commits](../simulator/parallel-commits.md). That entry has the tests, the wrong guess and the cost.
