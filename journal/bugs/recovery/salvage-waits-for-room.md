# `salvage` hung on a full disk

It waited for ever, in silence, for room for its second copy of the log.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** It printed nothing, took the last free bytes, and kept them when it was interrupted.

**The cause.** It wrote through a node's files, which wait for room until the node stops.

**The fix.** It gives up the ballast, and if that is not enough it deletes what it has written and says that it needs room.

**The test.** `tools/defects/salvage_waits_for_room.py`.

**Wrong guesses.** None.

**The cost.** None.
