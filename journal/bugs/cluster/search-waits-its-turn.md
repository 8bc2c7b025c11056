# A search for a relay waits behind those for dead nodes

This bug ended with the searches, which [the grid](../../decisions/grid.md) replaced. `a_link_that_breaks_as_a_third_of_the_nodes_die_is_gone_round` now guards it. Among more than 128 nodes, a broken link between two that share no shard can take over 5 seconds to relay around.

**Who found it.** It is a known limit of the [design](../../decisions/background-traffic.md#what-it-costs).

**How it shows.** Among 1,000 link monitors, a link breaks as 25 other peers die. It has no relay after 5 seconds, and has one after 140.

**The cause.** Searches are rationed, and only success enlarges the ration, so those for silent nodes use it up.

**Why it is open.** Without the ration, a search for a dead neighbour dialled all 1,000 nodes, and such traffic kept the network full.

**The test.** `a_broken_link_among_dead_strangers_is_relayed_around_within_five_seconds` is expected to fail.
