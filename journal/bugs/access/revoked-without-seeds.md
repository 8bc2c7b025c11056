# A deleted user could write through a node that had not heard

Only the node that a client spoke to checked its rights, and that node learnt of a revocation only from the planner or its `--join`.

**How it showed.** In `tools/defects/revoked_without_seeds.py`, a node is down while a user is deleted, and returns when the shard map's nodes are dead. The user then writes through it without end.

**The cause.** Nothing tied a request to the users under which it had been let in, and `OK` was sent as soon as one node had the change.

**The fix** has three parts.

- Every envelope names its sender's edition of the users. From 0.3 seconds after a worker takes an edition, it [drops the requests](../../../core/node/src/users_fence.rs) of any node with an older one, and has that node sent the map.
  The grace means that an ordinary change drops nothing.
- When a worker takes new users, it revokes the requests in flight whose connections have lost a right or have gone. They send no further request to a shard, so one that was dropped is not repeated under the new edition.
- An edit is [acknowledged](../../../core/placement/src/user_confirmations.rs) once every member has saved it, or else once the grace has ended on a majority of every group, and every group's leader enforces it. A node that is behind gets no votes.

**The tests.** `a_node_that_goes_by_older_users_is_refused_and_reported_once_the_grace_has_ended`, `a_revoked_transaction_repeats_no_message_that_was_refused`,
`a_change_is_confirmed_once_every_node_has_it_or_every_group_refuses_the_rest` and `calls_in_flight_go_on_only_if_their_user_has_lost_no_right`. The simulator has no users, so it does not exercise this.

**Wrong guesses.** Asking more peers for the map would pass the script, but the first requests after a restart would still get through. A lease from the planner would close that, but would stop every shard whenever the map's group is down.
Dropping a stale node's requests achieves nothing by itself, since its coordinator repeats them once it has caught up.

A majority alone was not enough either, since a leader that is paused for a moment is still the leader, and serves its own clients unasked. `a_change_is_not_confirmed_while_a_node_that_has_not_heard_may_lead` shows that.

**The cost.** The format between nodes is 12, and each envelope is a byte or two longer. An edit asks every member, and takes 0.3 seconds longer while one is away, or as long as its shards need to elect other leaders.
While any shard has no majority, an edit answers `UNKNOWN` although it has been committed, because that shard's nodes may be serving the old users on the other side of a partition.
