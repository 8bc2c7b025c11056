# A standby retired outcomes that the first cluster kept

A standby that lagged raised its cutoff by its own clock and an old period, and it now takes the cutoff only from checkpoints.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/standby_retires_kept_outcomes.py`, the period is lengthened while the follower is down. After a clean switch-over, 20 of 20 IDs got `EXPIRED`, though the first cluster had their outcomes. `f4bd482c` does the same.

**The cause.** `ReceiptGc` did not know that its shard stood by.

**The fix.** Until the promotion, neither time nor a new period moves the cutoff. Only its first period still makes it leap, since a cutoff of zero would never catch up.

**The test** is the script.

**Wrong guess.** Making that first leap in `tick` let a wall clock that jumped ahead retire new IDs, which an existing test caught.

**The cost.** A standby whose follower is down keeps its outcomes.
