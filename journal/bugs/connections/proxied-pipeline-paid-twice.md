# A pipeline behind a proxy was hung up on and repeated

After a standstill, a proxy that ended TLS made one pipeline pass for many callers.

The signs of many callers, and their tests, have since been replaced by [one rule](../../decisions/hanging-up.md).

**Who found it.** An independent model's test of [the count of commands](stale-for-hours.md).

**How it showed.** In `tools/defects/proxied_pipeline_paid_twice.py`, stock redis-py made 507 of 4,000 writes twice, with no error. `f4bd482c` passes.

**The cause.** redis-py writes 6 KB of whole commands at a time, and the proxy hands each record on whole. Every such arrival earned credit.

**The fix.** An arrival earns credit only if it is one command, or has at most 4 KiB.

**The cost.** Callers who always send several commands and over 4 KiB at once are [refused for longer](stale-for-ticks.md). This rule has now been wrong in both directions twice, so the next change should replace it and not tune it.

**The test** is the script, and `nor_is_one_that_a_proxy_hands_on_in_its_clients_buffers`, which fails without the fix.
