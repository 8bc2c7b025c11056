# A shard shrank onto disks that had just hung

A leader changed its voters on the word of followers that had had nothing to log, and they must now have logged its last step.

**Who found it.** An independent model's test of the core.

**How it showed.** In `tools/defects/shrinks_onto_hung_disks.py`, two of five disks hang, and a second later the operator runs `tallyport replicas 3`. Some shards then committed nothing for as long as the disks hung.

**The cause.** A follower counts as caught up if it has what was committed a heartbeat ago, which in an idle shard it does whatever its disk does. The leader logged a joint change whose new half had its majority on those disks, and could neither commit nor leave it.

**The fix.** A leader always logs a step before the joint change, which adopts the target or adds a learner. [A majority of the target must now have logged that step](../../../core/replication/src/membership.rs), so their disks have worked since the change was asked for.

**The cost.** A change can begin a tick later. Disks that hang after they have logged that step still stop the shard, as nodes that die at that moment do. The planner does not choose another target, so the shard keeps five voters until the disks work.

**The tests** are the script and `a_group_does_not_shrink_onto_a_follower_whose_log_has_just_hung`.
