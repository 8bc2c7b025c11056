# New lifetimes used up the reserves of full followers

A leader with room did not know how much reserve its followers had left, and they now tell it.

**Who found it.** An independent model's test of [the ration of a full disk](full-disks-refuse-deletes.md).

**How it showed.** In `tools/defects/lifetimes_exhaust_followers.py`, about 21,000 `EXPIRE`s took two full disks of 200 MB to nothing, and reads and deletes then got `OVERLOADED`.

**The cause.** With `Reserve::Unknown` each shard might leave 10 MB, however many shards shared the reserve.

**The fix.** A full follower says with each answer whether most of its reserve is unused. The leader [counts the reserve as spare](../../../core/replication/src/disk_space.rs) only if that holds for itself and for a majority.

**The cost.** That is a new value of `Health`, so it waits for the gate `TOLD_RESERVE`. Until the upgrade is finalized, the old ration applies, and `a_leader_knows_that_its_followers_are_short_before_the_upgrade_is_finalized` is the expected failure.

**The tests** are the script and `a_leader_knows_the_reserve_of_the_followers_that_it_needs_once_they_may_tell_it`, which also runs with the gate shut.
