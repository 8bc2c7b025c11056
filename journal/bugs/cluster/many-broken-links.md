# Many broken links took minutes to relay around

A node that lost more than about 80 links at once left some shards unserved for far longer than 5 seconds, because its bounded pings ran out.

**How it showed.** In the simulator, one node of 201 lost its links to 100 leaders. It served 184 shards after a second, and no more after five.
With link monitors alone, a node of 1,000 that lost 499 links had 16 relays after five seconds. Fifty peers that had just died also held up the links that broke after them.

**The cause.** [The bound on pings](ping-storm.md) is 512 at once and then 20 a second. Rounds went in order of waiting, so hundreds of first rounds emptied the bucket before any relay had been tried, and the later rounds for dead peers took their turns with new searches.

**The fix.**

- A search pays in advance for the rounds up to its first relays, so those that have begun can finish. What it does not spend is given back.
- If the relay that it adopts answers within 200 ms, up to 16 of its pings are charged to a second bucket, of 16,384 and then 20 a second, and can be used for the next link. A congested network answers late or never, and earns nothing back. Both buckets are fixed, so the bound still does not grow with the cluster.
- Untried peers go before those whose first relays have failed, and among them the peers that share a Raft group with the node go first.
- A node whose relay has fallen silent follows its peer to a new one, where each end used to search for itself.

**The tests.** `a_node_that_loses_a_hundred_links_at_once_serves_every_shard_within_five_seconds` simulates the whole cluster. With link monitors alone there are
`hundreds_of_links_that_break_at_once_are_relayed_around_within_five_seconds`, `a_relay_that_carries_hundreds_of_links_is_replaced_within_five_seconds` and `links_that_break_do_not_wait_for_the_searches_for_peers_that_have_just_died`.
The tests of the bound are unchanged. Nothing of this size was run on real nodes.

**Wrong guesses.** The earlier entry said that no fixed bound could avoid this. A shorter wait for a silent relay made things slower, since searches that ended by following the peer kept their tokens until a routine ping was answered.

**The cost.** On a network that answers promptly, a node may send about 17,000 pings in a burst of several seconds, and 20 a second more than before. No format changed.

**Two further cases** were fixed later, with the same buckets and no new message.

- If more than about 85 peers died at once, a link that broke with them waited for their first tries, at three a second, since a try that fails earns nothing back.
  Now, while an untried peer waits for tokens, the node pings a member that is not in doubt, ten times a second. An answer within 100 ms shows that the network has room, and moves tokens from the second bucket to the first.
  The first answer moves 6, and each that follows twice as many, up to 96. One that is late or lost starts that over.
  The tests are `a_link_that_breaks_as_hundreds_of_peers_die_is_relayed_around_within_five_seconds` and `so_are_links_that_break_in_the_same_instant_as_half_of_a_thousand_nodes_die`.
  `a_cluster_falls_quiet_after_every_node_has_searched_for_hundreds_of_dead_peers` guards against a storm.
- A search tried only 32 candidates, so among more than 34 nodes it could miss the only relay for good. Its later rounds now go through all the rest with routine pings, up to 16 a round at first and then one.
  The tests are `the_only_common_neighbour_among_a_hundred_nodes_is_found_within_five_seconds` and `the_only_common_neighbour_is_found_wherever_it_comes_among_the_candidates`.

Among more than 34 nodes, one that keeps sending to a dead peer now dials every other in time, and they dial the dead one. The buckets for pings and dials still bound the rates. Neither case was run on real nodes.

**What is still open.** Among more than about 120 nodes, the only relay can take over 5 seconds to find, and among 1,000 about a minute. That needs about half of the links to be broken at both ends.
`the_only_common_neighbour_among_a_thousand_nodes_is_found_within_five_seconds` is the expected failure. The rest of a search is also slower while many other peers are dead, and nothing is earned back where every answer takes over 100 ms.

No bound that is the same for every size of cluster can close this. Suppose that a node may send B pings in 5 seconds, and reaches more than B others. Let its peer reach just one of those, which it does not ping in that time.
Until then it sees exactly what it would if the peer were dead, so it acts alike and misses the relay. The peer need have nothing to send, and so no reason to search. Asking others to search only moves the pings to them.
A larger B moves the limit, but every dead peer then costs B pings from each node that wants it, which is how [the storm](ping-storm.md) began. That stopped shards that had no broken link at all, so the bound is kept.

**Since [the grid](../../decisions/grid.md)** there are no searches. Every node knows all dead links, and `two_nodes_that_share_only_one_working_peer_reach_each_other` passes among 400 nodes.
What is open now is narrower. A node in a minority dials eight outsiders a second at random, so two halves that only one pair of strangers could join take minutes to find it. The argument above still holds for that case. `two_halves_that_only_one_pair_of_strangers_can_join_are_joined_in_time` is the expected failure.
