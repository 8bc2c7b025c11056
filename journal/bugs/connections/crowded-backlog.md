# A crowd let an abandoned pipeline's end pass for new

In a crowd, a resumed node came back to an abandoned pipeline too late to know that its end was stale, and ran it.

The sizes, times and hang-ups of this entry, and their tests, have since been replaced by [one rule](late-huge-backlog.md).

**How it showed.** In `tools/defects/crowded_backlog.py`, 3,000 connections send reads to a paused node beside ten abandoned pipelines. All ten replaced values that had been acknowledged meanwhile.

**The cause.** The rest of [a backlog](late-backlog.md) was stale only if it was read within a second. A connection in a crowd waits longer than that for its turn, and its window stays closed meanwhile.

**The fix.** Input is [judged](../../../core/connections/src/clients.rs) when it is reported, and not only when it is read. While there is a crowd, no pause ends a large backlog, since the event that follows it may itself be late.

**The test** is `so_are_those_whose_connection_waits_long_for_its_turn`.

**Wrong guesses.** The first half alone failed in one run of nine. Full reads hide the bug, so it needs sockets that hold less than 64 KiB. The fix also needs [each read of a large backlog](late-slow-backlog.md) to start the second again.

**The cost.** In a crowd, a connection's writes are refused for longer after a standstill. One that had a large backlog, and next speaks during a crowd, is refused and closed. No format changed.

**What remains.** With a window of under 32 KiB, a read just before the second ends can still let the next part in just after it.
