# A block blamed a command that followed a failed script

A block's request ends with the first script that has failed in its session.

**How it showed.** Two of 2,000 seeds failed `TrueReasons`. In one, a block's first script raised an error, its second would have given a key a number, and its third command was an `INCR` of that key. `EXEC` blamed the `INCR`. Nothing was written.

**The cause.** After a failed script the session left out later scripts, and still sent the other commands. Any step at fault may be blamed, and those steps ran without the scripts' writes.

**The fix.** [Compiling](../../../core/redis/src/client/read_modify_write.rs) stops at the failed script, as a shard's leader already did. A first fix missed the clauses of a `TXN`, which are one command, and the next 2,000 seeds found that.

**The test.** `no_command_after_a_failed_script_is_sent`.
