# UNSUBSCRIBE dropped messages that had been counted

A subscriber that unsubscribed lost the messages that its worker had yet to deliver, although `PUBLISH` had counted it for each.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/unsubscribe_drops_messages.py`, one of 800 subscribers got 8 of 250 messages, and stayed open.

**The cause.** The delivery before the confirmation stopped at the turn's 1 MiB. The rest found no subscription.

**The fix.** The confirmation takes its place in the worker's queue of deliveries, and the session keeps its subscription until then. That covers patterns, shard channels and `RESET`.

**The test.** `a_subscriber_that_leaves_first_gets_every_message_that_has_counted_it`.

**Wrong guesses.** Delivering everything at once would be right too, but would let any subscriber make a turn as long as it liked.

**The cost.** The confirmation waits for the messages before it. No format changed.
