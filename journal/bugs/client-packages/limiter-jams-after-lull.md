# Redisson's rate limiter jammed after a lull

This bug is open: a script that must release thousands of permits passes a limit, and so never releases them.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/limiter_jams_after_lull.py`, a limiter with 6,000 free permits allowed none of ten requests. 3,000 permits were enough, and 2,000 failed now and then.

**The cause.** The script's work grows with the permits that have lapsed, and each failed run leaves them all.

**An attempt that failed.** Commit `0d7ad111` gave a script at its leader [more work, time and memory](../../decisions/bounding-scripts.md#long-replies) for each item of its longest reply. That released 60,000 permits, though not 100,000.
It also [broke the bound on memory, used up IDs and shut other scripts out](../commands/extra-work-breaks-bounds.md), which is worse than the jam, so it was taken out.

**The test** is the script, which is expected to fail.
