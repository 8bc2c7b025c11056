# One lost shard stopped all loaded scripts

Every search for a script needed the shard that counts flushes.

**Who found it.** An independent model's test of locks.

**How it showed.** With the shard of `{scripts}` down, `EVALSHA` got `UNAVAILABLE` on any node that lacked the script in memory.

**The cause.** A search began by asking for the latest generation.

**The fix.** If that cannot be learnt, `EVALSHA` looks in the latest generation that the node knows. If the script is not there, it still gets `UNAVAILABLE`, since `NOSCRIPT` might be false.

**The test.** `tools/defects/lost_shard_stops_loaded_scripts.py`.

**Wrong guesses.** None.

**The cost.** During such an outage a node may run a flushed script. `SCRIPT LOAD` still needs that shard, or it could store a script where no other node looks.

`tools/defects/lost_shard_stops_script_load.py` shows that, and is expected to fail.
