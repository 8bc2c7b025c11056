# `TTL` answers more than a script has just given the key

This bug is open: beside a script, `TTL` counts from an earlier time than the script's lifetime does.

**Who found it.** An independent model's test of the core. `46479ff47` has it too.

**How it shows.** In `tools/defects/ttl_exceeds_lifetime.py`, a block has a script that sets a lifetime of 10 seconds, and then `PTTL`. The answer exceeds 10,000 by as long as the block took to reach its key.

**The cause.** A leader gives a script a new time, and its lifetimes count from that. `PTTL` subtracts the time that the session put into its reply's format before the request left.

**What to try.** No fix has been tried. The leader could return the remaining time, but stored replies must keep their meaning.
