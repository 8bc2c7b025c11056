# A split that waited for a lost shard refused healthy trades

A parent kept refusing transactions on both halves to make way for a cut that a stuck intent ruled out. It now refuses none while that is so.

**Who found it.** An independent model's test of a record of requests under faults.

**How it showed.** A shard lost its majority, and a few trades that it anchored stayed open on both halves of a healthy shard, which was then told to split. Of about 3,200 trades on other keys of healthy shards, 31 to 43 got `OVERLOADED` and 140 took over a second, on an idle cluster. No data was wrong.

**The cause.** An intent on both halves holds up the cut, so the parent refuses new ones for a while to let the open ones end. Those periods doubled to 1.28 seconds in every 6.4, and went on for as long as the anchor was lost. A coordinator's pause grows with its wait, so it could sleep past its deadline.

**The fix.** No such period begins while an intent that rules out the cut has had no answer to its pushes for as long as makes an intent stuck. Refusing others cannot end that intent, so it gains nothing. The periods go on once it has been resolved.
The rule looks at the pushes, and not at the mark on the locks, because an intent with loose keys never gets that mark. It only withholds refusals, and the conditions for a cut are the same.

**The cost.** None is known. It takes about 2.5 seconds to find that an intent is stuck, and the periods until then are as before. They last up to 320 ms if the cut has only just begun to wait.

**Not tried.** The same periods begin when the intents that a cut would carry pass 4 MiB. So many stuck intents on the upper half alone might keep them going, but that was only read in the code.

**The tests** are `tools/defects/waiting_split_refuses_trades.py` and `a_cut_that_waits_for_a_lost_anchor_holds_up_no_other_transaction`.

## What the fix costs

In an independent model's test, an anchor's followers took 2.7 to 2.9 seconds for a sync, so its intents looked stuck although they ended. The split ended within 61 seconds in 5 of 11 runs, against 11 of 11 before the fix. With quicker or slower syncs it was no worse. This is open, and has no script.
