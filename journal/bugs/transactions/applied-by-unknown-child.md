# A batch that a new shard had applied was answered with `UNKNOWN`

A batch got `UNKNOWN` with no fault, if a split carried off its intent just as it committed.

**Who found it.** The simulator, whose seed 9000102 broke `NoNeedlessUnknown`.

**How it showed.** A batch of writes without IDs prepared on shard 1 and committed. A split carried its intent to the new shard 4, which applied it. The coordinator asked shard 1 about it for two seconds, and then answered `UNKNOWN`.

**The cause.** The coordinator drops a report from a shard that its map lacks. It then asked only the parent, which had resolved nothing. And the child could not have answered, since every carried attempt is below its GC threshold, and so was forgotten as soon as it was resolved.

**A fix that failed** only asked the child too.

**The fix.** The coordinator asks both. A shard remembers an attempt whose loose keys it has applied, however old that attempt is. One whose loose keys the parent had dropped has none left to apply, so the child still never reports it.

**The cost.** Such a batch is answered about half a second late. No format changed.

**The test.** `a_batch_is_acknowledged_although_its_coordinator_hears_late_of_the_child_that_applied_it`. The seed has long since changed course.
