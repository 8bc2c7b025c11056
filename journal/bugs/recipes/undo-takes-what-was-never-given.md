# `undo.py` reversed a transaction that the cluster did not have

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** A reward of 50 coins was saved from the feed, and the cluster was then replaced by a restore from before it. The script printed `reversed` there, and took 50 honest coins.

**The cause.** Nothing asked whether the cluster had the original. An add's only guard is that the counter holds that much, and the history of a balance was never read.

**The fix.** The script looks for the original in the histories of its keys, in turns, so that a busy key such as `mint` costs no more than the quietest. A restore brings back no history, so an ID that has committed counts too, unless the history shows that it ran anew. That run has another cursor, and so another marker, and both lines could otherwise be reversed.
One key stands for all, so a transaction that `recover` has left half applied must be mended first.

**The test.** `tools/defects/undo_takes_what_was_never_given.py`.

**The cost.** A transaction on busy balances alone is slow to find. One on balances is now refused while history is off, or if it has no ID and is older than the history.
