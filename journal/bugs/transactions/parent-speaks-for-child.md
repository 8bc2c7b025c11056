# After a split, a committed transaction could lose a participant's writes

Only an attempt's anchor may say that it has not committed. Three paths let another shard say so, or let the anchor forget too soon. No release had them.

**How it showed.** Disaster seed 163 failed `Durable`. After a restart from an old map, a participant sent a `Push` for the child's first slot to the parent. The parent had no record, and aborted what the child had committed.

| cause | fix |
|---|---|
| A `Push` or a `CheckStatus` does not name its anchor, and the parent's [screen](../../../core/shard/src/split/screen.rs) let through all that it did not list. | The screen lists every message. It turns those two away if their sender does not know of the latest cut, or of one that the parent may have lost. |
| A receipt goes with its ID's slot, and the copy of its record with the slot of the participant's first key. A cut between the two left a receipt with no record, which meant that another attempt had won. | Such a receipt says nothing of an attempt that began before the cut. |
| A parent that had lost its cut held back a `Resolve` for an intent that its child also had, but not a `Status`. Its `Resolved` would let the anchor drop the record. | It holds back both. |

The last two were found by asking, of each message, what a wrong receiver would do with it. A scenario then showed the second.

**Why 1,000 ordinary seeds passed.** Every envelope tells of a cut, so the `Prepare` itself informs a participant whose map has the pending split. One whose map lacks it fetches a map within a round trip, and pushes only after a second. The simulator now keeps maps and `Resolve`s from one node for three seconds when a split begins.
With that fault, seed 585 of `e671e37e` found another bug, which is open. A node and its copy shared an address, the copy served a round of published messages, and a subscriber of the original missed one and was not closed. The fault was then limited to one node at a time, which changed that seed, so the limit was taken out again.

**The tests.** `a_participant_that_has_not_heard_of_the_split_applies_what_the_child_committed`, the one after it, and `a_cut_between_a_receipt_and_its_record_aborts_no_participant`.
The two tests that begin `a_parent_that_may_have_lost_its_cut` cover the third cause, and the first in a parent that is in doubt.

**What remained.** The second fix had a price, which was [keys that stayed blocked](split-silences-receipt.md).
