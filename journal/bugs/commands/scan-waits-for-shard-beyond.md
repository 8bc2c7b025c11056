# A script's scan waits for a shard that it does not need

This bug is open: a script that reads ahead in `SCAN` can wait for a lost shard that lies beyond its last page.

**Who found it.** An independent model's attempt to break the fixes to transactions.

**How it shows.** A script reads two pages in a healthy shard, waits 1.7 seconds, and often has too little time left for its other calls.

**The cause.** [Reading ahead](scanning-script-starves.md) makes the second scan three times as long, so it can enter the next shard. A node that has had no request for that shard learns that it is lost only by waiting.

**Why the change was kept.** Without it, a script that scans many pages never ends while keys are being created. This bug takes an outage, and the node then knows of it.

**What is left to try.** A scan that runs ahead could stop at the end of its shard.

**The test** is `tools/defects/scan_waits_for_shard_beyond.py`, which is expected to fail.
