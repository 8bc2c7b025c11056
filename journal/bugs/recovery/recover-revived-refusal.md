# `recover` believed a refusal that was never committed

If a survivor was a deposed leader that had refused an attempt which its successor committed, `tallyport recover` did not list that attempt's open intents, and they could go either way.

**How it showed.** It was argued first, and then shown in two stories. A participant pushes an anchor's leader that has been cut off, which logs a refusal. Its successor commits the attempt, and the `Resolve`s are lost.
The majority is then lost, and the old leader survives.

**The cause.** The survivor's summary gave the refusal as the outcome, so the audit passed over the open intents. Their coordinator was not asked to [give the attempt up](recover-stalled-coordinator.md), and could still have them applied without the anchor's part.
If the ID's shard had a [copy of the record](recover-record-copies.md), the anchor was not given it. The two then raced to settle the remaining intents in opposite ways.

**The fix.** A [summary](../../../core/shard/src/loss_scan.rs) leaves out the refusals that are not known to be committed, so their attempts are treated like any other of which no record survives.
A copy that a recovery gives to an anchor [overrules a refusal](../../../core/shard/src/txn/records.rs), for that leader and for its successors.

**The tests.** `an_intent_is_in_doubt_if_its_anchors_survivor_has_only_an_uncommitted_refusal` fails without the first half, and `the_copy_of_a_record_overrules_a_refusal_that_a_rebuild_has_revived` without either.

**Wrong guesses.** Mending the summary was not enough. The anchor kept its refusal in place of the copy, and aborted an intent that the listing promised to apply.

**The cost.** An open intent whose refusal was in the survivor's last entries is now listed as in doubt, although it usually never committed. No format changed.
