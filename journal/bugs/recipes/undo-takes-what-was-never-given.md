# `undo.py` reversed a transaction that the cluster did not have

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** A reward of 50 coins was saved from the feed, and the cluster was then replaced by a restore from before it. The script printed `reversed` there, and took 50 honest coins.

**The cause.** Nothing asked whether the cluster had the original. An add's only guard is that the counter holds that much, and the history of a balance was never read.

**The fix.** The script looks for the original in the histories of its keys, in turns, so that a busy key such as `mint` costs no more than the quietest, if the original is there. A restore brings back no history, so an ID that has committed counts too, unless the history shows that it ran anew. That run has another cursor, and so another marker, and both lines could otherwise be reversed.
At first the shortest history ended the search. An independent model's test of that showed a buyer refunded twice, since an empty history hid the new run in another, so all are now read to their ends. A second test showed that a resend could commit during that search, so the outcome is now read before it. A third showed that this refused an ID which had been retired, so that now counts as no outcome.
One key stands for all, so a transaction that `recover` has left half applied must be mended first.

**The test.** `tools/defects/undo_takes_what_was_never_given.py`, `undo_reverses_resend_twice.py`, `undo_races_resend.py`, `undo_refuses_retired_id.py` and `undo_trusts_reused_id.py`.

**The cost.** A transaction on busy balances alone is slow to find. One on balances is now refused while history is off, or if it has no ID and is older than the history.

## What is left

These are open, and no fix has been tried.

- Each line is sought from the newest end of the history, so one player's 250, 500 and 1,000 claims took 22, 73 and 170 seconds on a busy machine, against 1, 3 and 4 before. `tools/defects/undo_takes_quadratic_time.py` is expected to fail.
- If the ID has run anew on none of the original's keys, or that run has left the history, its outcome is taken for the original's. That is read from the code, and has no test.
