# A batch that a new shard had applied was answered with `UNKNOWN`

**Open.** No test shows it, apart from `simulate replay 9000102`, which breaks `NoNeedlessUnknown`.

A batch of writes without IDs prepared on shard 1 and committed. A split then carried its intent to the new shard 4, which applied it, and whose `Applied` reached the coordinator 16 ms after the split.
The coordinator did not count that report. It credits a child's report to the parent by its own slot map, which probably did not have the child yet; this step is inferred.
It then sent `AppliedWanted` to shard 1 for two seconds. A shard answers that only for what it has resolved itself, so the call ended in `UNKNOWN`.

The writes were applied, and the answer is not wrong.

**What was tried.** The coordinator was made to send `AppliedWanted` also to the shard that now has the participant's slot. The seed still failed: shard 4 got every question and answered none, so it does not remember having resolved the carried intent. The change was taken out.

**Why the child forgets** was read from the code, and has not been traced. Its GC threshold begins at the cut, and `TxnRecords::resolve` remembers no attempt that started below the threshold, as every carried one did.
A fix must keep such an attempt apart from one whose loose keys were dropped, also across a change of leader, or a write that was not applied could be acknowledged.
