# A full link on a few nodes is not noticed

**Open.** When an overload fills the network links of only the busiest nodes, a large cluster keeps about half of its capacity, and requests that need those nodes take most of a second.

**How it was found.** The first simulated cap on packets gave each of 24 nodes a link of its own, of 600 packets a second. Under twice the capacity, six to nine nodes had queues of 200 to 450 ms, and the others had none. Goodput was 370 of 688 a second after a minute.

**The cause.** [Lateness](../../decisions/lateness.md) is a median over peers, so that a slow node or zone throttles nobody. A minority of nodes that are late because of load looks just the same. Their own coordinators slow down, but most of their packets are Raft's and replies to other coordinators, which see nothing wrong.

**What was tried.** Pacing every node by what its peers report, so that all slow down together, was worse: 299 a second by their median, and 237 by their upper quartile (`7d943074`).

**What should work.** A probe already carries its sender's own lateness. The window for a shard could take its leader's figure as pressure, so that only work for the full nodes is held back. That needs a test of whether less work shortens the delay, or a node that is merely slow would lose its traffic.

**Test.** `expected_failure_an_overload_that_fills_only_the_busiest_nodes_links_is_borne` in [`congestion.rs`](../../../tools/simulator/src/overload/congestion.rs).
