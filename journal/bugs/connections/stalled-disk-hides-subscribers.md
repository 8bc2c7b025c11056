# A node with a hanging disk published past a new node

This bug is open: a node that cannot save a shard map sends no message to the nodes that have joined since.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/stalled_disk_hides_subscribers.py`, `PUBLISH` through that node counted nobody. A subscriber on the newest node got none of 20 messages, and was not closed.

**The cause,** as read from the code. `publish_if_harmless` holds back a map that changes the node's own replicas until it is durable, and so every later map too. Coordinators and the publisher go only by the published map.

**No fix has been tried.** Routes and members could be handed on at once, as the users are, with only the replicas' part held back.

**The test** is the script, which is expected to fail.
