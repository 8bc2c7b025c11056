# A standby retired outcomes that the first cluster kept

A standby that lagged raised its cutoff by its own clock and an old period, and it now takes the cutoff only from checkpoints.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/standby_retires_kept_outcomes.py`, the period is lengthened while the follower is down. After a clean switch-over, 20 of 20 IDs got `EXPIRED`, though the first cluster had their outcomes. `f4bd482c` does the same.

**The cause.** `ReceiptGc` did not know that its shard stood by.

**The fix.** Until the promotion, neither time nor a new period moves the cutoff. A standby that is promoted with a period but no cutoff makes the first leap then.

**The test** is the script.

**The cost.** A standby whose follower is down keeps its outcomes.
