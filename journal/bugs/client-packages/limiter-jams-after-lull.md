# Redisson's rate limiter jammed after a lull

A script that had to release thousands of permits passed its limits, and so never released them. Its limits now grow with its longest reply, up to 50,000 items.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/limiter_jams_after_lull.py`, a limiter with 6,000 free permits allowed none of ten requests. 3,000 permits were enough, and 2,000 failed now and then.

**The cause.** The script's work grows with the permits that have lapsed, and each failed run leaves them all.

**The fix.** A leader runs such a script once more, with [work, time and memory for each item](../../decisions/bounding-scripts.md#long-replies).
Trying that showed a second bug. Memory that ran out inside the library left no room to handle the error, so the script got `error in error handling`. A run now ends 64 KiB short of its limit.

**What it costs.** Such a run holds its thread for up to 0.2 s, and takes up to 28 MB. On a busy machine, the request that released 6,000 permits was answered in 0.09 s, and one that released 45,000 in 0.35 s.

**The tests.** That script, `a_script_has_work_for_each_item_of_a_long_reply`, `the_work_for_a_long_reply_is_enough_to_go_through_it` and `memory_that_runs_out_within_the_library_passes_for_no_other_error`.

## What is left

60,000 permits were released, and 100,000 were not. A script across shards gets no more than before. `tools/defects/huge_backlog_jams_script.py` is expected to fail.
