# One large transaction stopped every consumer of the feed

A long line now uses base64 wherever that is shorter, and a transaction whose old values cannot fit in a reply is given without them.

**How it showed.** In `tools/defects/feed_large_transaction.py` a `FLUSHALL` deletes 48,000 binary values of 1,000 bytes. Every node closed the connection of any consumer that reached it.

**The cause.** Each shard keeps up to 4 MiB of a transaction's old values, so nothing bounded their sum. JSON then wrote each control character of a value under 1 KiB as six bytes. The line had 290 MB.

**The fix.** In a line of more than 2 MiB, any value that escaping would make longer than base64 is written in base64. That line now has about 67 MB, with nothing left out.

A shard whose record is far larger than it was asked for first sends it without its old values, and says how large it is. The coordinator adds up those sizes, and asks again if they fit in a reply, which is a sixteenth of `--memory`.
If they do not, the line shows them as omitted. They stay on disk, so a node with more memory still gives them. The new values are always there, so the feed still reproduces the data.

**The tests.** `a_long_line_is_about_as_long_as_expected_whatever_its_values_hold` and `a_transaction_is_given_without_its_old_values_only_if_no_reply_could_hold_them`.

**Wrong guesses.** Giving each shard a fixed share would lose the old values of one large key in a cluster of many shards, though they fit. Sparing the connection would break the bound on memory.

**The cost.** A record of more than 32 KiB that has old values can take one more round. The format between nodes changed.

A line whose new values are too long for a reply is [streamed](feed-long-values.md). So is one that [deletes many hashes](feed-long-line.md), without their fields.
