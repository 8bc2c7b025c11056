# A stray `DISCARD` stopped Lettuce's writes

The fix for [reordered tails](../../decisions/block-tails.md) took a `DISCARD` after plain reads for the end of a tail, and it no longer does.

**Who found it.** An independent model's test of that change.

**How it showed.** In `tools/defects/stray_discard_stops_writes.py`, the next 100 `SET`s were refused, with no fault.

**The cause.** Any `DISCARD` before a connection's first write began a minute of refusals.

**The fix.** Only one that comes before any read, or within a known tail, does so.

**The test** is the script.

**The cost.** A tail that begins with reads, and whose write Lettuce has put behind its `DISCARD`, is not recognised.
