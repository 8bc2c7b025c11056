# Frequent large blocks were refused for hours

After a standstill, a connection that kept sending blocks of over 4 KiB was neither served nor closed.

**Who found it.** An independent model's test of [the fix for proxied pipelines](proxied-pipeline-paid-twice.md).

**How it showed.** In `tools/defects/large_blocks_stay_stale.py`, every block was still refused 25 seconds after the pause, and by the code would be until 1 GiB had come. `f4bd482c` passes.

**The cause.** By its shape, this input looked like [one long pipeline](resent-short-lines.md), whose client might repeat it after a hang-up.

**The fix.** The node asks [what the client could repeat](../../decisions/hanging-up.md), and ends the connection after nine seconds whatever the size of its batches.

**The tests** are the script and `any_other_is_made_to_connect_again_unless_it_would_then_resend_its_backlog`.

**The cost.** This helps Lettuce, ioredis and node-redis, and nameless clients that have only set values, as the script's has. [Others stay refused](stale-until-quiet.md).
