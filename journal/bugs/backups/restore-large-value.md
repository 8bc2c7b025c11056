# A restore never gets one large value over a slow link

This bug is open: a restore fails every time if a single value cannot reach a majority within a deadline.

**How it showed.** A backup had one value of 1 MB. Over peer links of 0.8, 1.6 and 2.4 Mbit/s its restore gave up after a minute, and said that it was unfinished. At 4 Mbit/s it took five seconds.
Nothing is lost and no answer is wrong. The cluster serves nobody meanwhile, and the same command finished once the links were fast.

**The cause.** A restore [sends smaller batches](restore-slow-link.md) once its requests fail, but never divides an entry. A shard cannot tell that a try repeats an earlier one, so it logs the value again, behind the copies that are still on their way, and answers only when the new copy has been committed.

**An attempt that failed.** In `85b92e37` a leader remembers the digests of its latest fills, and answers a repeat when the first copy is committed. In one run the script still failed after a minute, with `UNKNOWN`.
The cause was not traced. A try that enters at another node must cross a slow link to reach the leader, and those copies may keep the links full.

**What has not been tried.** The command could send its fills to the leader itself. Or an entry could be sent in parts, which needs a new request between nodes.

**The expected failure** is `tools/defects/restore_large_value.py`.
