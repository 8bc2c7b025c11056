# A bulk load to many shards of one slow disk gets UNKNOWN

This bug is open: where several shards share a saturated disk, some large writes get `UNKNOWN` or `UNAVAILABLE` although nothing has failed.

**How it showed.** It is what remains of [the same bug on one shard](bug-unknown-in-bulk-load.md). In `tools/defects/unknown_on_shared_disks.py`, with six shards, six workers and syncs of 300 ms, about 30 writes get `UNKNOWN` in 15 seconds. No answer is wrong.

**The cause.** Each leader bounds only its own entries, and takes one write however slow its log is. With `--memory 256MiB` that disk needs 0.6 seconds for each write of 1 MiB, so six of them take longer than any reply may.
With `--memory 2GiB` the log's writes and files are larger, and about five get `UNKNOWN`. One such run on a disk that others were using also had an election, and `UNAVAILABLE` with it.

A second cause needs only one client and one shard. The four syncs of a new log file take 1.2 seconds, which counts as a stalled disk, so the leader transfers its shard.
The other disks are as slow, so the shard was then silent for over 2 seconds, and the write that was on its way got `UNKNOWN`. No fix for that has been tried.

**What was tried.** The bound for each leader, and more time for replies, are not enough. A cure needs one bound for all the leaders whose entries reach a disk, and those are on several workers and nodes. It has not been built.

**The test** is the script, which is expected to fail. `pipelines_of_large_values_stay_within_memory_while_a_follower_catches_up` has this load too, so on a healthy cluster it has twelve clients and not 96.
With 96, and four copies on four cores and a busy disk, it failed 6 runs of 8 before the bound for each leader, and 4 of 8 after. Give it 96 again when this bug is fixed.
