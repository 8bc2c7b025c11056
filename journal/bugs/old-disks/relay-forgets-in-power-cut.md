# A node that only passed writes on forgot them in a power cut

Two old disks serve after a power cut, although a fourth node had heard of their later writes. This is open.

**Who found it.** An independent model's test of restarts.

**How it showed.** Among four nodes, two of a shard were started on snapshots after a power cut, and a read missed 200 of 200 acknowledged keys. The writes had come through the fourth node. The old disks were refused in all 20 runs in which that node had written something itself, or had stayed up.

**The cause.** A node stores [the counts that it has heard](../../decisions/sync-clock.md) only with a write of one of its replicas. A node whose replicas are idle has them only in memory.

**A fix that has not been tried.** A verified node could store counts that have risen within a second, in a write of their own. That would leave only the last second, as in [the case that no design prevents](heard-writes.md#what-is-left). It must not do so before its own questions are answered, since that would overwrite the counts which it asks about.

**The test.** `tools/defects/relay_forgets_in_power_cut.py` is expected to fail. It shows only if the shard map does not change in those seconds, since that is a write too.
