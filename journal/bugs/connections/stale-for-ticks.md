# Large batches without a break were refused for minutes

After a pause, a connection that sent 32 commands or more at once, over four times a second, was refused until it had taken 64 MiB of replies.

**Who found it.** An independent model's test of the fixes to connections.

**How it showed.** In `tools/defects/stale_for_ticks.py`, a hundred writes come every 100 ms, and all are still refused forty seconds after the pause. At that rate 64 MiB takes about seven minutes.

**The cause.** By its shape, this input looked like [one long pipeline](resent-short-lines.md), whose client might repeat it after a hang-up.

**The fix.** The node asks [what the client could repeat](../../decisions/hanging-up.md), and ends the connection after nine seconds whatever the size of its batches.

**The tests** are the script and `any_other_is_made_to_connect_again_unless_it_would_then_resend_its_backlog`.

**The cost.** This helps Lettuce, ioredis and node-redis, and nameless clients that have only set values, as the script's has. [Others stay refused](stale-until-quiet.md).
