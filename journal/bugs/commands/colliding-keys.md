# Keys that collide could end a shard's leaders

One `MGET` of 200,000 colliding keys ended the shard's leader, and then its successor.

`tools/defects/colliding_keys.py` shows it. The index of a leader's cache used the same public seed as every other table.
The cause, the fix, the test and the cost are those of [names that collide](colliding-names.md).
