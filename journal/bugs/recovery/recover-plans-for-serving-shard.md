# `recover` went on planning for a shard that had regained its majority

It listed a shard that served as lost, and refused only once that listing had been accepted.

**Who found it.** [Disaster 11002979](../simulator/last-campaign.md) of the simulator.

**The cause.** Only the last phase asked whether a group had elected a leader by itself.

**The fix.** Each round of the audit asks too, and the nodes report once more before the listing is written. The command then refuses at once, and asks to be run again. Planning afresh within the run was not chosen, since a replica could answer the new audit with its work on the old one.

**The cost.** A listing takes 0.2 seconds longer.

**The test** is `a_recovery_stops_planning_for_a_shard_that_has_regained_its_majority`, which used to be an expected failure.

**The checker.** A disaster used to excuse the answer "run it again" if any replica claimed to lead a listed shard, even one with no majority. It now requires that a majority of that leader's voters run and take part. That showed no new bug in 1,500 disasters.
