# `status` said that all shards served while a split kept one from serving

**Who found it.** The simulator, with the [revived cut](revived-cut.md).

**How it showed.** The verdict was `HEALTHY`, and no split was listed, while every key of the new shard got `UNAVAILABLE`.

**The cause.** A shard counted as serving if its group had a leader. A child has one before its handover, and so has a rebuilt parent that serves nobody until it hears from its child.

**The fix.** Both count as unavailable, and the split stays listed. A parent reports a stage until it hears that its child serves. Reports are of different ages, so a child counts as waiting only while both say so, or if the map has the split as done. Otherwise every ordinary split could show as an outage.

**The cost.** A `status` whose reports both fall within an ordinary handover says `UNAVAILABLE`. A parent reports its doubt only from cluster version 2, and a parent's leader of 0.2.0 reports no handover that it owes.

**The tests.** `status_is_not_healthy_while_a_child_awaits_its_handover`, and `a_parent_that_may_have_lost_its_cut_reports_that_it_serves_nobody`.
