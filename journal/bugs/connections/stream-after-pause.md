# A long line of history ended a node that had just stood still

After a standstill a session ran further commands while it was streaming a long line of history, which ended the node, and a stream now always holds them back.

**How it showed.** In `tools/defects/stream_after_pause.py`, a node is paused for three seconds while a client sends it a write and two `HISTORY KEY`s for a transaction of 3 MB. The node aborted as it resumed. A consumer of the feed could do the same by chance.

**The cause.** A long line is written half a megabyte at a time. That was meant to fill the output, so that no later command would run. But while a node withholds its refusals of stale writes, it lets up to 4 MiB of output gather.

**The fix.** The output counts as full for as long as there is a stream, whatever its limit.

**The test.** `no_command_runs_beside_a_stream_however_much_output_may_gather`.

**Wrong guesses.** None.

**The cost.** The commands behind such a line wait for it, as they do at any other time.
