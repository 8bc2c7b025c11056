# A disk that had made up for a rollback was called old

A write that was lost long ago counted against any disk that restarted while it waited, so the disk now keeps the count at which each replica was last current.

**Who found it.** An independent model's test of [the fix for heard writes](heard-writes.md).

**How it showed.** In `tools/defects/healed_disk_called_old.py`, every shard waited and `status` said `KNOWN TO BE OLD`, although all three nodes ran on their latest disks.

**The cause.** Other nodes go on telling a node of its lost write. That was taken for an open loss whenever the last run had ended with a replica unverified, whatever had happened in between.

**The fix.** Each start without evidence writes the file `VERIFIED`. A replica whose record names evidence gets the disk's last count, and any other keeps the count that it had. Only a later loss counts against it.

**The cost** is one more synced file at such a start. If the file is lost, losses from before the disk's last run are overlooked.

**The tests** are that script, the simulator's [`lost_writes.rs`](../../../tools/simulator/src/scenarios/lost_writes.rs), and the storage test `a_replica_keeps_its_verified_count_for_as_long_as_it_waits`.
