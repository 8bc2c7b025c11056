# A stall of a disk left gaps in a pipeline

When a disk that several shards shared stalled for 2.8 seconds, some writes of a batch were dropped and later ones took effect, though no shard was lost.

**How it showed.** A lone node's disk, or the one disk under three nodes, stalled under pipelines of 2,000 `SET`s. Of 1,000 writes that got `UNKNOWN`, those of one shard were there and the rest were not. `tools/defects/pipeline_gap.py` shows it.
Before [batches could be dropped](../transactions/long-hostage.md), they were all there or none was. No kill, pause, cut link or slow disk of one node among three or five did it.

**The cause.** A participant dropped its loose keys 1.5 seconds after its first push, whatever the reason for the silence and whether or not anybody wanted them. The anchor's commit was only waiting for the disk.

**The fix.** Those 1.5 seconds now begin when the participant's own log has committed an entry after that push. And it drops its part only when a request waits for one of the intent's keys, or a pin, a recovery or [a key's history](../history/loose-key-history.md) has waited for the intent.
So a load of keys that nobody else touches stays whole through an outage of any length.

**The tests.** `a_batch_is_whole_after_a_stall_of_a_disk_that_its_shards_share` and `a_batch_is_whole_if_nobody_wants_its_keys_while_its_anchor_is_away`.
The simulator now also has a leader apply or drop its part under a waiting read and die before that is logged, so it notices a loose key that is revealed too soon.

**Wrong guesses.** A longer wait would only have needed a longer stall, and keys must be served within 5 seconds.

**The cost.** The first request for such a key waits for a sweep and a commit. An intent that nobody wants stays until its anchor is back, as any other does. No format changed.
A gap is still possible among writes that got `UNKNOWN` or no reply, if the anchor is silent for that long while a participant works and somebody wants one of its keys.
