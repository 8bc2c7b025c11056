# A deleted admin could have a disk trusted

A node that had not yet heard of an admin's deletion carried out that admin's `trust-disk` at once, even beside nodes that knew.

**How it showed.** In `tools/defects/deleted_admin_trusts.py`, a node is paused while an admin is deleted. The admin then sends it the request, which it carries out as soon as it goes on.

**The cause.** A revocation [holds](revoked-without-seeds.md) because the shards refuse a node with older users. This request meets no shard. The messages of `recover` were not refused either, though its first two seconds
would nearly always have brought the node up to date.

**The fix.** The request names the edition of the users under which it was let in. The node [asks every member](../../../core/placement/src/users_check.rs) for theirs, and refuses it if any has a later one. It does not wait for a member that ignores
five questions, so no group needs a majority. Replicas and the planner now [drop](../../../core/node/src/users_fence.rs) the inspections and plans of a node with older users.

**The tests.** `a_disk_is_not_trusted_under_users_that_any_running_member_knows_to_be_old` and `a_recovery_from_a_node_that_goes_by_older_users_is_refused`.

**Wrong guesses.** Comparing with the node's own map would not do. After a pause, the new map may be adopted between the check of the login and the request.

**The cost.** `trust-disk` takes a second if any member is missing, as one usually is. If no node that knows of the deletion can be reached, [the bug remains](deleted-admin-recovers.md).
