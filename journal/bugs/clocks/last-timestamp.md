# Two orders pinned a shard at the end of time

A pin from a client is now refused unless some shard has reached its timestamp.

`tools/defects/last_timestamp.py` opens a pin by `ARCHIVE`, and fixes it a second short of the last timestamp that decodes. Every clock followed, and the nodes then refused their own messages and rows.
The cause, the fix, the test and the cost are those of [the order that scanned to the last timestamp](archive-clock.md).
