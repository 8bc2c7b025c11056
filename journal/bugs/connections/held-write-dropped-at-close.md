# A held write is dropped if Lettuce closes at once

This bug is open: a write that was never awaited or acknowledged is not made, though `f4bd482c` nearly always made it.

**Who found it.** An independent model's test of [the hold on a first write](lettuce-replays-long-tail.md).

**How it showed.** In `tools/defects/held_write_dropped_at_close.py`, at most 5 of 50 such writes were made.

**The cause,** as read from the code. The reply to an earlier read bounces while the write is held, and no command starts after that.

**No fix has been tried.** A connection that has ended sends no `EXEC`, but its input may still be part of a tail.

**The test** is the script, which is expected to fail.
