# One large transaction stopped a continuous backup

The buffer for a record of 17 MiB doubled past a small node's budget for clients, and is now made at the right size.

**How it showed.** In `tools/defects/backup_large_record.py`, the backup never reached another checkpoint.

**The cause.** The reply filled its buffer exactly, and its last two bytes doubled that. The node then closed the connection, each time.

**The fix.** Room is reserved for the whole reply first. A shard's record of one transaction is then within the 32 MiB that a node with 256 MiB allows its clients.

**The test.** `a_large_reply_to_a_backup_takes_little_more_memory_than_its_size`.

**What it cost.** Nothing.
