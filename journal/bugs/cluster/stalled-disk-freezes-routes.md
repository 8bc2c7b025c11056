# A node with a hanging disk refused a new shard's keys

This bug is open: a node that cannot save a shard map routes by an old one.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/stalled_disk_freezes_routes.py`, the node answered `OVERLOADED` for `DBSIZE` and for all keys of a shard that had split elsewhere 30 seconds before.

**The cause,** as read from the code. `publish_if_harmless` holds back a map that changes the node's own replicas until it is durable, and so every later map too. Coordinators and the publisher go only by the published map.

**No fix has been tried.** Routes and members could be handed on at once, as the users are, with only the replicas' part held back.

**The test** is the script, which is expected to fail.
