# A lost anchor blocked keys whose outcome the coordinator knew

A transaction's keys on a healthy shard stayed blocked for the whole outage of its anchor, although its coordinator was running and had already answered the client.

**How it showed.** Runs that lost a majority under load left acknowledged trades with blocked keys, [22 in one run](../../decisions/parallel-commits.md) in two rounds. The guarantees called that unavoidable.
The simulator never saw it, because it tried promise 4 only on keys that were first named after the fault.

**Cause.** A participant took a commit only from the anchor. The anchor sends its `Resolve`s together with its answer to the coordinator, and one can arrive while the other is lost, or goes to a leader that the same fault kills.
An abort was told by a `Release` that has no answer, and that was sent again only if the coordinator happened to notice a change of leader within 3 seconds.

**Fix.** An intent's row names its coordinator. Whenever a participant pushes the anchor, it asks that coordinator too, which answers from a [table of its recent attempts](../../../core/coordinator/src/recent_attempts.rs).
The table holds only what can never change: the anchor's logged answer to the `Decide`, even if it came after the client was told `UNKNOWN`, or that the attempt was abandoned before any `Decide` was sent.
The resending of `Release`s is gone.

`tallyport recover` tells the operator which intents a rebuilt anchor will abort. So a node [heeds no coordinator's answer](../../../core/node/src/fence.rs) while its map has a rebuild under way, which lasts until the rebuilt shard has settled its intents.

**Tests.** `a_coordinator_tells_a_participant_of_a_commit_whose_anchor_is_lost` and the stories after it in [`lost_shards.rs`](../../../core/shard/tests/protocol/lost_shards.rs).
The simulator's lost majority now strikes while transactions are at every stage. Each one that is answered with anything but `UNKNOWN`, as are any copies of it, by nodes that can still be reached, must leave its keys usable on every shard that has a majority. With the question to the coordinator taken out, 20 of 1,200 seeds failed a looser form of that check.

**A wrong guess.** The first design had the coordinator tell every participant, and repeat that until it was acknowledged. That adds two messages for each participant of each trade, to guard against a rare fault. Asking costs nothing until an intent has stood for a second.

**What remains.** If nobody who can be reached knows the outcome, the keys stay blocked. The anchor may have committed or may not have, so neither applying nor dropping the intent would be safe.
The table is in memory, and holds about 30,000 attempts, or fewer if their receipts are large and on a participant. As many again are kept for shards that the coordinator has found silent. A coordinator that restarts no longer knows, and counts as lost, since by design it logs nothing.
At first it also forgot if its table turned over before it had sent the lost shard anything, which a review of this entry pointed out. It now keeps an attempt if one of its shards has not been heard from since a tenth of a second after it ended. The test is `nor_is_it_if_nothing_has_been_sent_to_that_shard_since`.

**Cost.** Up to 8 MiB for each worker, of which half is used only after a fault. An intent's row is about 12 bytes longer, and each push is one message more. The keys are freed a second after the `Prepare`, and not at once. The formats on disk and between nodes have changed.
