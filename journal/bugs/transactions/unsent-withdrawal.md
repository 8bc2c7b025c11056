# A paused coordinator never withdrew its votes

A trade for a shard that was already lost blocked its keys on a healthy shard, if its coordinator paused past the deadline.

`tools/defects/unsent_withdrawal.py` showed it. Only the coordinator could call off a parallel commit, and one that woke late dropped it without having sent a withdrawal. In two rounds, such an attempt is abandoned and its keys are released.

It was fixed by [removing parallel commits](../simulator/parallel-commits.md). That entry has the tests, the wrong guess and the cost.
