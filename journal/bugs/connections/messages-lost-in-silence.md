# A commit lost its messages, and no subscriber was told

A subscriber missed messages and was not closed if their publisher's node died, or if their transaction got `UNKNOWN` and then committed.

**Who found it.** An independent model's reading of the manual, which listed both as losses by design.

**How it showed.** In `tools/defects/subscriber_is_told.py`, a block sells an item and publishes that while its shard's followers are paused. The block got `UNKNOWN`, and the subscriber was neither sent anything nor closed.

**The cause.** A node learned of a gap only from a living publisher that knew of it.

**The fix.** A transaction in doubt counts as a round that every node has missed. A node also closes its subscribers when a publisher's rounds stop. [The decision](../../decisions/pubsub.md#silence-is-not-health) has the cost, and [one case is left](publisher-never-heard.md).

**The tests** are the script, `every_node_is_told_that_it_has_missed_the_messages_of_a_transaction_in_doubt` and `a_subscriber_hears_of_a_message_that_has_died_with_its_publishers_node`.
