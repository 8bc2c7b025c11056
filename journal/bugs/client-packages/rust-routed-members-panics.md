# A Rust client that both routed and followed the members panicked

The slot map held places in a list of hosts that each new connection replaced.

**Who found it.** An independent model's test of the clients and connectors.

**How it showed.** A healthy cluster of ten nodes gave "index out of bounds".

**The cause.** The list of members is shorter than the list of leaders.

**The fix.** A client that routes only adds the members to its hosts. A client that follows the members also gives `Unsettled`, and not a refusal, if it finds only another cluster once a copy has gone out.

**The test.** `rust_routed_members_panics`, `a_client_that_follows_the_members_can_route_to_a_leader_that_they_do_not_list` and `a_stranger_settles_nothing_that_was_sent_to_a_member`.

**Wrong guesses.** None.

**The cost.** Such a client keeps the addresses of nodes that have left, as any client that routes does.
