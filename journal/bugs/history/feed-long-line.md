# Deleting many hashes stopped every consumer of the feed

A line that no reply could hold now shows each deleted hash as one change, as it always did a large one.

**How it showed.** In `tools/defects/feed_long_line.py`, one `DEL` of a few kilobytes deletes 240 hashes of 1,000 fields. Every node closed the connection of any consumer that reached it.

**The cause.** [Leaving out old values](feed-large-transaction.md) left a change for each deleted field, and nothing bounds their sum over all shards.

**The fix.** A record says which of its hashes and sets were deleted or replaced as a whole. When a shard leaves out old values, it leaves out the old fields of those too. They stay on disk, so a node with more memory still gives them.

**The test.** `a_deleted_hash_is_one_change_only_if_no_reply_could_hold_its_fields`.

**Wrong guesses.** Recording such a deletion as one change from the start would need no new field. But a shard cannot know how much the others delete, so it would lose fields that fit.

**What it cost.** A record takes a byte more. The formats on disk and between nodes changed, and that of backups did not.

New values cannot be left out, so a line that has many is [streamed](feed-long-values.md).
