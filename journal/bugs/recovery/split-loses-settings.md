# A child that had lost its handover served without its parent's settings

**Who found it.** An independent model's review of the code.

**How it showed.** In a test of the protocol, a child served and was then taken back to the start of its copy, as a recovery from a survivor that was behind would do. It served again with no row for the retention of outcomes, so it would run a retired ID. Nothing wrote its settings of history either. It was not staged on real processes.

**The cause.** Such a child writes its own ledger, and knows nothing of those settings.

**The fix.** While the parent has the [frozen rows](../../decisions/frozen-rows.md), the child gets a whole copy and the cut's own ledger. After that, the parent's answer carries its present retention and its settings of history. Both need cluster version 2.

**The cost.** One more kind of message.

**The test.** `a_child_that_has_lost_its_copy_and_its_handover_is_given_its_parents_settings`.
