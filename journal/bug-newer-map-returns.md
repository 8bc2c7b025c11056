# A node with a newer map stops all changes to the map

This bug is open: after `trust-disk` on two old disks, a third node that returns with a newer shard map keeps any user from being revoked.

**How it shows.** `ACL DELUSER` answers `UNKNOWN` for good. At `dffd4bf` it answered `OK`, and the user could still log in on one node. By a reading of the code, repairs stall too. `tools/defects/newer_map_returns.py` is its test, and is expected to fail.

**The cause.** The two take the third's map, which is newer than any that their own group has committed. The planner then takes every report as a sign that it has been superseded.

**What can be done.** No fix has been tried. Forcing either map on the other could bring back replicas that have been dropped.
