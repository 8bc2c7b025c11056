# A backup's key went to nodes that do not use the bucket

**Who found it.** An independent model's test of backups.

**How it showed.** In `tools/defects/backup_key_sent_to_any_node.py`, a proxy in front of a node without `--allow-backups` sees the key of an encrypted backup.

**The cause.** The empty job that probed two nodes had the key. So had every job after it, whichever node it went to.

**The fix.** A probe has no key, and a node passes it only if the place is allowed and it finds a file of the backup there. One goes before each job that has the key, on the same connection.
One probe for each node would not do: a node can come back without its flag, and a client that has lost its node moves to another.

**The cost.** One more round trip for each job of an encrypted backup.

**The test.** `a_backups_key_goes_to_no_node_that_does_not_use_the_bucket`.
