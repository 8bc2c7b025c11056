# An import from a replica that was behind exited with 0

The import trusted a replica whose link was called `up`, and it now refuses a replica.

**Who found it.** An independent model's test of moving in from Redis.

**How it showed.** In `tools/defects/import_lagging_replica.py`, 200 wallets lacked a write that the master had acknowledged five seconds before the import was told to end.

**The cause.** Redis calls a link `up` through a minute of silence, and through any lag.

**The fix.** The command refuses a replica, and names its master. A replica of a Redis Cluster may still be named, since only the masters are read. [The decision](../../decisions/import-evidence.md) has the options.

**The test.** The script.

**Wrong guesses.** None.

**The cost.** `--from` must name a master.
