# `recover` deleted the replicas that had moved by a lost map

A recovery imposes its map on the holders of a lost one, even for a listing, and they deleted every replica that it did not know, so they now keep those as diverged.

**How it showed.** In `tools/defects/listing_drops_voters.py`, three of seven nodes are decommissioned, and the map's group then goes on from two older disks. After `recover`, 6 of 10 keys were gone, though running nodes with sound disks had held them.

**The cause.** [An imposed map](lost-map-replaced.md) is not merged. The shards that had moved had not forked, so nothing marked their replicas, and a replica that the map does not list is deleted.

**The fix.** A map that has let a replica go has a later generation than that replica. So an unlisted replica of the map's generation or a later one was never let go, and it stops as diverged. `recover` [counts it as a survivor](recover-diverged-successor.md).

**The test.** The simulator's scenario `a_replica_that_moved_by_a_lost_map_is_kept_when_a_recovery_imposes_its_own`.

**The wrong guess** was that only users are at stake when a map is imposed.

**The cost.** None beyond `DIVERGED` for the replicas that used to be deleted. A listing still imposes the map, so a shard whose replicas it stops needs the recovery to be completed.
