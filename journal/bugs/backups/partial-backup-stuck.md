# A partial backup waited for ever behind a parallel commit

A backup of the healthy shards never ended, if one of them held a vote of a transaction that also touched a lost shard.

`tools/defects/partial_backup_stuck.py` showed it. A backup's scan of the changes passed over an open intent only if its anchor was down, but a parallel commit stayed open while any of its shards was. In two rounds, an intent whose anchor is up is always settled.

It was fixed by [removing parallel commits](../simulator/parallel-commits.md). That entry has the tests, the wrong guess and the cost.
