# A client committed in another cluster

The packages resent to an address at which another cluster had come to answer, and reported its commits as their own cluster's.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** A decommissioned machine was reused for a second cluster. After a rolling restart, about 40% of the payments that the routed packages had reported were in that one.

**The cause.** No package asked a node which cluster it was of. The same was true without routing, when the reused address was in the list of hosts.

**The fix.** In all four packages, a client that has a choice of addresses reads `cluster_id` from `INFO` on every new connection. It keeps the first that it sees, and takes any other node for unreachable. A client with one address is not checked, so that a load balancer or a name can still be pointed at a standby.

**The test.** `routed_client_joins_stranger`, `test_callers_pass_over_an_address_at_which_another_cluster_answers`, and Rust's `a_client_with_a_plain_list_of_hosts_stays_with_its_cluster_too`.

**Wrong guesses.** Forgetting the addresses that leave the map looked like the fix. It does nothing for a client that was idle meanwhile, or for an address that was given, so it was not built.

**The cost.** A connection takes one more round trip. A program whose several addresses are pointed at a cluster with a new ID must make a new client. A program that starts with a stranger first in its list still takes that for its cluster.
