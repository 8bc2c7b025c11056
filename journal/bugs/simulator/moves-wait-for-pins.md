# The simulator left no time for moves that wait for snapshots

A healthy cluster failed the check on recovery, because a move for balance was waiting for snapshots that simulated clients had left open.

**Who found it.** Seed 1977 of the simulator.

**How it showed.** A minute after the storm, `status` said "HEALTHY: all 7 shards serve; 1 moving".

**The cause.** The manual lets such a move wait 30 seconds for snapshots, and an abandoned snapshot lasts for a minute. Two moves waited in turn, with a decommission between them.

**The fix.** The cluster must still be healthy and whole within the minute. If only moves are left then, and some leader holds a pin, they get 30 seconds more, at the end of which the cluster must be healthy with nothing moving.

**The test.** That seed, whose last move ends 5 seconds after that minute.

**Wrong guesses.** None.

**The cost.** None in the product, whose behaviour is unchanged.
