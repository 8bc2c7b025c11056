# A script's scan waited for a shard that it did not need

A scan that runs ahead of its script now ends at a silent shard, once it has the page that was wanted.

**Who found it.** An independent model's attempt to break the fixes to transactions.

**How it showed.** A script read two pages in a healthy shard, waited 1.7 seconds, and often had too little time left for its other calls.

**The cause.** [Reading ahead](scanning-script-starves.md) makes the second scan three times as long, so it can enter the next shard. A node that has had no request for that shard learns that it is lost only by waiting.

**The fix.** The session tells its coordinator how many names the script has asked for. Once a scan has so many, it gives a silent shard only the time of one ping, and then returns what it has. Any scan may end early with its cursor, so a wrong suspicion costs only a further scan.

**What was not chosen.** To end every such scan with its shard would need no timer. But in a small database of many shards it would read nothing ahead, and scripts would starve again.

**The tests** are `a_script_does_not_wait_out_a_shard_beyond_its_pages_that_its_node_has_yet_to_miss` in the simulator, and `tools/defects/scan_waits_for_shard_beyond.py`, whose verdict depends on the machine's speed.

**The cost.** The first such script on a node still waits for about a third of a second. A scan inside a `SNAPSHOT` is unchanged. No format changed.
