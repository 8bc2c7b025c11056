# A lost shard held keys that a pipeline had only read

Reads between pipelined writes joined their transaction, so the loss of its anchor left read locks on healthy shards.

`tools/defects/read_hostage.py` shows it: wallets that were only ever read answered trades with `UNAVAILABLE` for as long as an unrelated shard was away.
The cause, the fix, the test and the cost are those of [the same bug for writes](shared-hostage.md). A read now joins a transaction only if it names the same one shard.
