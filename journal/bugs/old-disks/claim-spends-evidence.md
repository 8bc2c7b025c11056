# A reboot beside a hanging disk left shards down

A restarted replica gave up its seal or evidence for a claim that a hanging disk never granted, and now keeps them unless the claim is refused.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/claim_spends_evidence.py`, one node's disk hangs, and another has a planned reboot. Two of ten shards stayed `UNAVAILABLE`. A plain restart does the same if the shard map pauses for two seconds.

**The cause.** The sick voter answers the first question, which needs no write. `Recovery::claim` then discards the seal and the evidence, and the grant, which needs a write, never comes.

**The fix.** A seal, or evidence with a recorded run, is enough without any claim, and asking changes nothing about the disk. So the replica keeps both until a witness refuses its claim, or tells it of another copy's.
If the claim is still incomplete after half a second, and those that granted it make a majority with the replica, it takes part under the claimed number. Any copy that completes its two claims ends with a higher one.

**What was not built.** A witness could answer only after a write of its own, which only narrows the window. A claim cannot be taken back, since the sound witness already refuses the old number.

**What is left.** The record names no evidence during a claim, so a second restart in that time waits as after a crash of the machine.

**The tests** are the script, and those in [`stalled_claims.rs`](../../../core/replication/tests/group/stalled_claims.rs).
