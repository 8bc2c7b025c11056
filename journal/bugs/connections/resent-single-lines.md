# A very slow pipeline is hung up on and repeated

After a pause, a client that writes a few commands at a time for over nine seconds, reads no reply, and repeats everything if its connection breaks, makes its writes twice. This bug is open.

**Who found it.** The developer who fixed [the endless refusals](stale-for-hours.md).

**How it showed.** In `tools/defects/resent_single_lines.py`, twenty `INCR`s come each second, and those from before the pause are made twice.

**The cause.** The client's kernel holds all the refusals, so the node sees the same as from [callers that read theirs](stale-for-hours.md). It must refuse both without end, hang up on both, or [run writes that may have been abandoned](backlog-outlasts-refusal.md).

**The fix.** There is none. The node delivers every reply before it closes, and writes with IDs are safe to repeat.

**The test.** The script is expected to fail.

**Wrong guesses.** A limit on the size of an arrival only moved the line between this bug and the endless refusals.

**The cost.** Such a client repeats its writes as it would if the node had died.
