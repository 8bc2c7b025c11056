# A deleted user could write through a node whose disk had stalled

A node enforced new users only once it had saved them, and went on coordinating meanwhile.

**How it showed.** In `tools/defects/revoked_on_stalled_disk.py`, a user logs in and writes to every shard 15 seconds after it was deleted.

**The cause.** The users came to the sessions with the published map, and a map that changes the users is published only when it is durable.

**The fix.** The [store of the map](../../../core/placement/src/local_map_store.rs) hands over the users as soon as it adopts them. An edit is still acknowledged only when the node that was asked has saved it,
since a restart would otherwise bring the user back. [The wider fix](revoked-without-seeds.md) covers nodes that have not heard at all.

**The test.** `new_users_are_enforced_before_they_are_saved_and_confirmed_only_afterwards`.

**Wrong guesses.** The users cannot also be taken from the published map, as before. A save of an earlier map can finish after a later one was adopted, and would bring the earlier users back.

**The cost.** None of its own.
