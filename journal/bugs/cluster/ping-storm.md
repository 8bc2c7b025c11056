# A cluster never recovered from its own pings

After a short outage of a limited network, idle nodes kept that network full for good with their pings, and shards with a majority refused work.

**How it showed.** Sixteen idle nodes shared a switch of 10 Mbit/s, of which they used a sixth. The switch dropped everything for three seconds, and a minute later it was still full.
`tools/defects/ping_storm.py` shows it. It is the likely reason why [1,000 nodes](../../decisions/scaling-runs.md#1000-nodes-and-a-network-that-stays-congested) could not be loaded.

**The cause.** Congestion looks like many broken links and slow nodes, and four mechanisms answered it with more traffic.

- A search for a relay sent 50 pings a second for each silent peer, and each relayed ping started a search at its receiver.
- A node that suspected a neighbour's network sent 512 KiB to each of up to twelve neighbours, every two seconds.
- Every failed connection was dialled again within half a second, however many there were.
- A node that heard no other clock asked all of its neighbours for the time, ten times a second.

**The fix.** A ping that only tries a relay starts no search. Pings, dials and questions about the time are paid for from token buckets that belong to the whole node, and whoever has waited longest goes first.
Old faults and new ones have separate buckets, so dead nodes cannot delay the way round a link that has just broken.

| what | at once | then, each second |
|---|--:|--:|
| pings for peers that have just fallen silent | 512 | 20 |
| pings for peers that are probably dead, or are relayed to | 128 | 25 |
| [padded pings](large-packets.md) of searches, and of links that may have mended | 32 and 4 | 0.25 and 0.5 |
| dials to peers that are not known to be unreachable | 1,024 | 100 |
| dials to peers whose last dial failed | 128 | 25 |
| questions about the time | 128 | 20 |

Rounds of pings can now be late, so a relay is given up for the pings that it has missed, and not for time alone. Workers also report silence from a peer that is relayed to, which makes its pings urgent.
A test of bandwidth begins with 8 KiB, and grows only while half of the neighbours answer promptly. Otherwise the next one waits a hundred times as long as they were late.

**Measured** with real nodes, on a busy shared machine. The time is until the switch was less than half full over three seconds. Every shard then took writes.

| nodes | switch | idle | fault | quiet after |
|--:|--:|--:|---|--:|
| 16 | 10 Mbit/s | 1.7 Mbit/s | a cut of 3 s | 9 and 15 s |
| 16 | 10 Mbit/s | 1.6 Mbit/s | a cut of 30 s | 6 s |
| 16 | 10 Mbit/s | 1.7 Mbit/s | 64 clients set values of 20 KB for 5 s | 36 s, twice |
| 48 | 30 Mbit/s | 5.0 Mbit/s | a cut of 3 s | 12, 12 and 15 s |

**The tests.** `a_cluster_of_any_size_falls_quiet_after_its_switch_was_down` and `a_cluster_falls_quiet_after_a_load_that_filled_its_switch` put up to 400 link monitors behind one switch. They have no Raft and no TCP.
The bounds are tested by `a_node_pings_no_more_for_having_hundreds_of_silent_peers`, `hundreds_of_dead_peers_are_dialled_slowly_and_in_turn_and_delay_no_other_dial`,
`a_node_that_hears_nobody_asks_the_time_no_more_often_for_having_many_neighbours` and `tests_of_bandwidth_reach_their_full_size_only_on_a_network_that_has_room_for_them`.
`fifty_broken_links_are_relayed_around_although_fifty_other_peers_are_long_dead` shows that relaying survives them.

**Wrong guesses.** Bounding the link monitor, the dials and the questions was not enough, and the switch stayed full. Counting the bytes of each kind of message then showed the tests of bandwidth.
An earlier limit of eight searches at once would have left a ninth broken link without a relay.

**The cost.** The format between nodes changed. A node that lost more than about 80 links at once needed over 5 seconds for the last of them, which has [since been fixed](many-broken-links.md) with a second bucket.
A node with more than two relayed links notices later that they have mended.
When hundreds of peers have been unreachable, each is dialled again only in its turn, unless it dials first. On a network that is full, a narrow link may be given work again without a full test.

**What is left.** The bound is fixed, so a network that cannot carry about 300 small packets a second for each node may still stay full. A coordinator's pings for leaders have a limit of their own, and end 10 seconds after the last request. A fleet of 1,000 nodes has not been tried again.
