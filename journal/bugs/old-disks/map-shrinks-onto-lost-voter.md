# The shard map's group shrank towards voters that could not take over

**Fixed.** If half of the target lags and one of those is gone, the planner keeps a sound leaving voter in its place.

**How it showed.** Seed 8202034 broke `Recovers` at `8ef13f52`. A new planner dropped two of the map's five voters, which had just come back. Of the three that were to stay, one had lost its disk, and one had rebooted and waited for the first as a witness.
The leader makes a change only once a majority of the target has caught up, so it made none. The planner could not replace the lost voter, since every other node already had a replica. `trust-disk` did nothing, since the group had a leader. Every shard served.

The test is `the_maps_group_keeps_a_leaving_voter_if_it_can_no_longer_shrink`.
