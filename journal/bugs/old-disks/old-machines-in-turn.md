# The leftovers of two nodes that had moved in turn vouched for each other

A disk that was told that it had been superseded only asked again, as after a reboot, so two such disks and a node that was behind lost acknowledged writes, and such a disk now counts as known to be old.

**How it showed.** In `tools/defects/old_machines_in_turn.py`, B and C move one at a time, as the runbook says, and commit while A is down. Then their old machines start the files that were left there, and A returns. A read missed 200 of 200 acknowledged keys, whether or not those machines had rebooted.

**The cause.** A refused both leftovers, since it knew of later incarnations. Each then asked for a newer one still. It had the answers of all the voters, which are enough only while one disk at most is old. A leftover is where it last ran, so its [fingerprint](old-machines-same-address.md) raises no doubt.

**The fix.**

- A replica records its claim to an incarnation before it sends it. So a higher number than any in its record was claimed by another copy, or by a past that it has lost.
- A replica that hears of such a number records that it is rolled back. It is then no witness, and believes only disks that are known to be current.
- A witness may be cut off from the node that could tell it. So [whoever asks it tells it](unaware-witness.md).

**The tests.** In [`copies.rs`](../../../core/replication/tests/group/copies.rs), in the same order: `a_second_power_cut_never_makes_a_replica_take_its_own_claim_for_that_of_a_copy`,
`the_originals_of_two_replicas_that_moved_in_turn_do_not_vouch_for_each_other` and `nor_does_one_that_has_yet_to_hear_that_it_was_superseded`. The mutants are `unrecorded_claim`, `superseded_witness` and `unaware_original`.

**The wrong guess.** At first a replica passed its own claim on with the other numbers that it knew. A witness that learnt it in that way refused the claim itself, and three replicas claimed without end.

**The cost.** A start without evidence takes one more synced write for each replica. If every node reboots, and one comes back on a snapshot from before its previous reboot or move, its shards now wait for `trust-disk`,
as they do [beside any disk that is known to be old](proved-old-witness.md). They used to recover by themselves. No format has changed.
