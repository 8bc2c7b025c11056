# A subscriber that left heard a hole, and was never closed

A gap now also closes a connection that has heard a message, and has unsubscribed in the last 30 seconds.

**Who found it.** An independent model's test of the order of messages.

**How it showed.** In `tools/defects/leaver_escapes_gap.py`, scripts publish a count while nodes pause. A subscriber on a node that had just woken heard a later count without earlier ones, unsubscribed, and stayed open.

**The cause.** A node learns of a missed or late message only from that sender's later rounds, and until then it releases other senders' messages. A gap closed only connections that still had a subscription. A late message closed nobody if its channel had no subscriber left.

**The fix.** A connection remembers whether it has heard a message, and when it last unsubscribed from anything. Every gap, and every round with a message that is out of order, closes the recent leavers that have heard one, or still wait for their confirmation. Such a connection stays with its worker, so that it cannot miss the notice.

**The cost.** After a fault, a connection that has gone back to a pool can be closed, even if its own channel had no hole. It first gets the replies to its writes, as any subscriber does. No format changed.

**The tests.** `a_gap_that_shows_only_after_a_subscriber_has_left_still_closes_it`, `a_late_commit_closes_a_leaver_whose_first_messages_are_still_held`, and the mutant `gap_closes_leavers`.

## What is left

The close follows the confirmation, and a gap that shows after more than 30 seconds closes no leaver. That takes a long cut, or a publisher's death among more than about 200 nodes.
To hold the confirmation until every publisher has been heard again would take up to a heartbeat for each `UNSUBSCRIBE`, and [longer than a reply may take](unsubscribe-waits-for-dead-node.md) when a node is dead. To remember leavers for ever would close every pooled connection that had ever subscribed.

`a_subscriber_that_has_heard_a_hole_is_closed_however_late_that_shows` is expected to fail.
