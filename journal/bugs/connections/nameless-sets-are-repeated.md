# A nameless client was made to repeat its `SET`s

The new [rule for hanging up](../../decisions/hanging-up.md) ended a slow pipeline of a client with no name, and it now spares one that fills its link.

**Who found it.** An independent model's test of that change.

**How it showed.** In `tools/defects/nameless_sets_are_repeated.py`, redis-py resent 400 `SET`s after a pause of its node, and one replaced a newer value. Both earlier builds spared it.

**The cause.** The exception for nameless clients that had only set values looked at nothing else.

**The fix.** Such a connection is not ended while the node keeps finding a command half received, unless its client has taken 64 MiB of replies.

**The test** is the script.

**The cost.** None. [A pipeline that arrives in whole commands](stale-until-quiet.md) can still be ended.
