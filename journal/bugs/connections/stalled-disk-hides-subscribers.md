# A node with a hanging disk published past a new node

A node that could not save a shard map sent no message to the nodes that had joined since.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** In `tools/defects/stalled_disk_hides_subscribers.py`, `PUBLISH` through that node counted nobody. A subscriber on the newest node got none of 20 messages, and was not closed.

**The cause.** `publish_if_harmless` holds back a map that changes the node's own replicas until it is durable, and so every later map too. The publisher went only by the published map.

**The fix.** A change to the members or their addresses reaches the publishers and the address book at once, as a change to the users does. Where a message is sent need not survive a crash. That costs nothing, and no format changed.

**The test** is the script.
