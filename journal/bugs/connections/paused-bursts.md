# Bursts that arrived during a pause were answered late

After a standstill a node read every connection's burst at once, and answered some up to 15 seconds later.

**How it showed.** In `tools/defects/paused_bursts.py`, three thousand connections each send a burst to a paused node.

**The cause.** [Reads are small while much is waiting](late-bursts.md), but stale input was exempt, because the end of a backlog was judged by the size of single reads.

**The fix.** It is now [judged by all that is read until the socket is empty](late-huge-backlog.md), so the exemption is gone. That entry has the cost and the wrong guesses.

**The test** is `stale_input_is_read_no_faster_than_any_other_in_a_crowd`.
