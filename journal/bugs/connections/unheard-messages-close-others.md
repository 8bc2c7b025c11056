# Messages that nobody heard closed newcomers and bystanders

They now have as much room as messages that have subscribers, and a plain one for which there is no room leaves nothing behind.

**Who found it.** An independent model's test of the order of messages. Both bugs came with [holding messages for newcomers](last-message-is-not-last-write.md), and `46479ff47` has neither.

| script in `tools/defects` | how it showed | the cause |
|---|---|---|
| `newcomer_closed_for_unheard` | With no fault, 14 of 37 new subscribers were closed while 24 callers published 200 kB each. | Texts that had counted nobody had a quarter of the room of the others, so a newcomer met a dropped one under a load that a subscriber would have borne. |
| `unheard_publishes_close_bystander` | While a node paused, some 300,000 `PUBLISH`es to empty channels closed a subscriber of another. | Each left a record, which counted toward the bound that closes every subscriber. |

**The fix.** A message that has counted nobody is kept while all held messages fit within that bound, and does not count toward it. Past that, a plain message is forgotten, and those that are held are sealed, so that no newcomer hears them and then misses it. A connection that adds a subscription after a seal is closed if a sealed message is due to it. A transaction's message still leaves a record, since one that comes later may go before it.

**An option that was wrong.** A newcomer could take a place in the queue, as a leaver does, and nothing would need to be kept for it. But a transaction that commits after it has subscribed can have a lower timestamp than a held one, and would pass that place unheard.

**The cost.** Held messages can take half of the clients' memory at worst, where they could take five sixteenths.

**The tests.** `held_messages_that_nobody_hears_close_only_a_newcomer_to_their_channel` and `a_flood_of_plain_messages_that_nobody_hears_closes_no_bystander_and_leaves_no_hole`.
