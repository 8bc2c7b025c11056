# A replica that had just moved held out for entries that no disk had

A replica that had just moved supported no log shorter than one that its leader had reported from memory and then lost in a power cut, so three sound replicas elected nobody, and a grant now names only what was written with it.

**How it showed.** B moves, and the first answer of the leader A to its claim is lost. A's next answer names two entries that it has yet to write. B takes part and accepts one of them, and A loses power.
B now had the best log, so A supported no other. B supported none without both entries, not even its own. The group had no leader until B was restarted or trusted.

**The cause.** A crash used to lower the demand, since a witness's shortest report counts. But a replica that has moved [ignores the answers of a disk that is not known to be current](leftover-lowers-log.md), and a rebooted one is not.

**The fix.** A witness remembers where its log ended when it granted the claim, and reports no more than that when the claim is repeated. That much is durable before any grant leaves, and it is what the lost answer had said.

**The test.** `a_replica_that_has_just_moved_demands_no_entries_that_its_leader_loses_in_a_power_cut` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `unwritten_demand`.

**The wrong guess** was to hold each answer back until the whole log was written. Then the power cut came before the move was over, and the group [waited all the same](power-cut-new-address.md).

**The cost.** None.
