# A cursor with no fingerprint could join two pasts

A cursor that a key's history gave while some shard was down was accepted if any part of its transaction still existed, and it is now refused.

**How it showed.** It was found by reading the code. One shard goes back to older disks and loses its part of a transfer, while the other keeps its own. A feed that started after that transfer went on in the new past, with no error.

**The cause.** Such a cursor has no [fingerprint](feed-older-disks.md), since one shard could not give its epochs. In its place the feed looked for the cursor's transaction, on any shard.

**The fix.** That search is gone, and the cursor gets `ERR invalid cursor`.

**The test.** `a_cursor_with_no_fingerprint_does_not_join_two_pasts`.

**A wrong guess.** Looking for every part would not do either. An earlier add on the same page can be lost while a later one is kept.

**The cost.** The key's history must be asked for again once every shard is back. A feed cannot run before then anyway.
