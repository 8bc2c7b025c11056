# A power cut that costs two of the map's disks stops every shard

This bug is open: if two of the shard map's five voters stay down after a power cut, even shards that have all of their disks wait.

**Who found it.** It is a known limit of the [design](../../decisions/witnessed-runs.md).

**How it shows.** In the simulator, seven of nine nodes reboot, and two voters of the map stay down. A shard on three of the seven does not serve until those two return.

**The cause.** A claim in the map's group may leave out one of five voters, and not two.

**Why it is open.** The three that are left see the same if one of them is on an old disk, and has recorded a run with the missing two. So to end the wait would let an old disk vote.

**The test.** `a_power_cut_that_costs_two_voters_of_the_map_stops_no_other_shard` is expected to fail.
