# After a dispute and a restart, new history could be deleted early

The sweep of old history logged a position that the hybrid clock could fall below again, and a new leader now starts above that position.

**How it showed.** In the simulator, one node's clocks leapt while another node was down. Soon after clocks agreed again, every node stopped for 50 seconds. A trade just after that was gone from the feed within 50 seconds, though history was kept for 60. That took a second leap.

**The cause** is that of [a feed that missed commits](clock-spell-restart.md), at a second place. The sweep logs that all pages up to its hybrid clock were written by the present time. New pages fell below that position, and so seemed older by the length of the outage.

**The fix.** A new leader raises its clock to that position too.

**The test.** `history_is_kept_for_its_period_when_every_node_restarts_just_after_pages_were_redated`.

**Wrong guesses.** None.

**The cost.** None.
