# A peer's old map had an old disk carry out a recovery again

A survivor that was put back to a copy from before `tallyport recover` obeyed it again if a peer still had the recovery's map, so the instruction now holds only under the evidence that the survivor had when it was chosen.

**How it showed.** It was [left over](rebuilt-again.md) from an earlier fix, and then shown in the simulator. A node stops just after it has saved the recovery's map. The rebuilt groups grow and acknowledge a key.
The source then goes back to its copy, and meets that node. It founded the shard map's group again, became the only voter of its shards, and answered a read without the key.

**The cause.** The instruction lapsed once the map said that its group had grown. But every copy of the map may be out of date, so no map can tell a source that it has not obeyed yet.

**The fix.** A node reports which [evidence](../../decisions/old-disks.md) it runs under, and the [instruction](../../../core/model/src/messages/placement/map.rs) names that of its source. Evidence outlives a restart of the process, but no rollback, copy or reboot.
Under any other evidence a survivor is verified like any other replica, and a founder is a blank replica. A second run of `recover` takes such a source for one that will not obey, and gives a new instruction, with the commits that the first had found.

**The test.** The simulator's scenario `a_disk_from_before_a_recovery_does_not_carry_it_out_again_for_a_peer_with_an_old_map` fails without the fix.

**Wrong guesses.** Refusing disks that are known to be rolled back would not do. A reboot forgets that, and `recover` is meant for such disks too. Naming the source's process would be as safe, but every crash would then need a second run.

**The cost.** The formats on disk and between nodes are 9 and 13. If a source's machine reboots in the moment before it obeys, `recover` [asks to be run again](recover-waits-for-ever.md).
