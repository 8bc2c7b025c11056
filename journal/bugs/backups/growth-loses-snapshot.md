# Adding nodes ended a snapshot

A leader whose own replica was moved for balance left at once, without the wait for snapshots that a transfer for balance makes.

**Who found it.** An independent model's test of clusters that change shape.

**How it showed.** As three nodes became six, the only snapshot got `SNAPSHOTLOST` when it was four seconds old.

**The cause.** Only a transfer to the preferred replica waited for pins. A joint change that demoted the leader did not, and a demoted leader must hand over.

**The fix.** The leader puts that change off, within the same 30 seconds. It does not if its node is leaving, stopping, slow, full or damaged, or if another voter is silent or unfit.

**The cost.** Such a move can take 30 seconds longer.

**The tests.** `a_leader_s_own_replica_waits_for_pins_if_it_moves_only_for_balance`, and `tools/defects/growth_loses_snapshot.py`.
