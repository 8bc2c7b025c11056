# A busy Lettuce connection stalls at its first write

This bug is open: the hold that looks for a block's tail delays one write, and all behind it, by a second.

**Who found it.** An independent model's test of [that hold](lettuce-replays-long-tail.md).

**How it showed.** In `tools/defects/first_write_times_out.py`, 5 writes and 227 reads passed a timeout of half a second, and the writes were then made. `f4bd482c` passes.

**The cause,** as read from the code. A shared connection never falls quiet, so its hold runs to the end.

**No fix has been tried.** Not holding a write that comes long after the first command would end it, but would run a tail that begins with reads and a pause. The hold stays, since a block that is paid twice is worse.

**The test** is the script, which is expected to fail.
