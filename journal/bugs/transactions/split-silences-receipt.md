# After a split, a receipt freed no participant

After the shard of an ID had split, it could not tell a participant that an earlier attempt had lost, so a lost anchor kept that participant's keys blocked.

**Who found it.** It was the known price of [an earlier fix](parent-speaks-for-child.md), and the promise had been narrowed for it.

**How it showed.** A committed request is sent again, and one participant prepares the repeat and misses its `Release`. The ID's shard splits. The coordinator and the anchor's majority are lost, and the participant's key gets `UNAVAILABLE` until they return.

**The cause.** A receipt with no record of an attempt means that the attempt will never commit. But a cut gave each copy of a record to one half, by a slot that need not be the ID's. So neither half drew that conclusion about any attempt from before the cut.
A second case was found by reading. If the anchor held the ID, participants were not told the ID at all. A split could then give the receipt to a child that outlived its parent, and nobody asked it, even about a commit.

**The fix.** A cut leaves every commit that has an unresolved participant with both halves, unless its receipt is known to be on another shard. Each half resolves the participants by itself. A participant is always told the ID, and asks its shard once a push has gone unanswered.
Cuts of 0.2.0 did not do that, so both halves store the timestamp of the last cut that may have been such a one, and stay silent only about attempts from before it. That row needs cluster version 2, so until the upgrade is finalized every cut counts as one of those.

**Options that were argued.** Storing the winning attempt in the receipt changes a row that is kept for ever, and backups with it. Keeping a copy under the ID's slot would not cover the anchor's own records.

**The cost.** Each `Prepare` and each intent of a transaction whose anchor holds its ID is longer by that ID. The ID's shard is first asked 0.2 seconds later than before. A participant that is unresolved at a cut gets one more `Resolve`.

**The tests.** `a_receipt_frees_a_participant_of_a_lost_anchor_although_its_shard_has_split`, and `a_child_tells_how_every_attempt_has_ended_whose_receipt_it_has`, which also runs with the gate shut.
