# Many broken links took minutes to relay around

A node that lost more than about 80 links at once left some shards unserved for far longer than 5 seconds, because its bounded pings ran out.

**How it showed.** In the simulator, one node of 201 lost its links to 100 leaders. It served 184 shards after a second, and no more after five.
With link monitors alone, a node of 1,000 that lost 499 links had 16 relays after five seconds. Fifty peers that had just died also held up the links that broke after them.

**The cause.** [The bound on pings](bug-ping-storm.md) is 512 at once and then 20 a second. Rounds went in order of waiting, so hundreds of first rounds emptied the bucket before any relay had been tried, and the later rounds for dead peers took their turns with new searches.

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

**What is still open.** Each has a test that is expected to fail. A dead peer and a broken link look alike until a relay has been tried, and a try that fails earns nothing back.
So a fixed bound on unanswered pings fixes how many failed tries fit in 5 seconds, and a larger bound only moves the limit and brings the storm nearer.

- If more than about 85 peers of a node die at once, a link that breaks with them waits for their first tries, at three a second. `a_link_that_breaks_as_hundreds_of_peers_die_is_relayed_around_within_five_seconds` shows it. The same pace holds where relays take over 200 ms to answer.
- A search tries 32 candidates, so among more than 34 nodes it can miss the only relay. `the_only_common_neighbour_among_a_hundred_nodes_is_found_within_five_seconds` shows it. Trying them all would have every searcher dial every node for each dead one.
