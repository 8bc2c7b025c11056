# A shard that had often moved could not be recovered

From generation 4,096 on, a rebuilt group had a term that its peers took for nonsense, so it never got a second replica, and the limit on terms now covers every generation.

**How it showed.** A survivor that was forced to be the only voter in generation 4,096 led, but its new replicas dropped all of its messages. A group's generation rises with each move of a replica, and by up to 16 in a recovery.

**The cause.** A message with a term of 2^60 or more was taken for malformed. That was above every generation until [each was given 2^48 terms](../old-disks/second-leap.md).

**The fix.** Terms have a [limit of their own](../../../core/replication/src/wire.rs), three quarters of the way through the last generation.

**The test.** `a_group_can_be_rebuilt_in_any_generation` in [`forced.rs`](../../../core/replication/tests/group/forced.rs).

**The wrong guesses.** None.

**The cost.** None.
