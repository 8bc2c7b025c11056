# Leading every listing to one node broke correct programs

After `6d7ae844`, redis-py and clients named `all-keys` could be led to a dead node, or refused in a healthy cluster.

**Who found it.** An independent model's test of that change.

**How it showed.** With fewer shards than nodes, a dead lowest address stayed in every map, so even `GET` failed. If `leader-zones` left that node leading nothing, maps led to others, which refused. A lower address that joined made every older map useless for listing.

**The cause.** Only the lowest address answered, so each map had to name it unless it was down. That was guessed from whether it led a shard, and nothing made a client replace an old map.

**The fix.** Maps no longer depend on the lowest address, and any node again answers a client that has one master. P108 and P149, and their tests, are as they were before.

**The cost.** A program that [asks every master by hand](every-master-by-hand.md) can again count keys many times.

**The tests** are `dead_lister_stays_in_maps`, `lister_outside_leader_zone` and `lower_address_joins` in `tools/defects`.
