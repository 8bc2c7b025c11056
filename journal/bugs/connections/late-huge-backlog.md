# The end of a backlog of over 16 MiB passed for new

A paused node judged by counts of bytes and seconds where a backlog ended, and now waits for evidence that its client has nothing left to send.

**How it showed.** A client whose kernel has a send buffer of 32 MiB abandoned a pipeline of 20 MB. Its last write replaced a value that had been acknowledged five seconds before the node resumed. `tools/defects/late_huge_backlog.py` shows it.

**The cause.** Five patches had left four thresholds and a hang-up. A backlog ended after a second if its reads were small, and after 16 MiB in any case. But it can have any size, and come at any speed.

**The fix** replaces them all with [one rule](../../../core/connections/src/clients/backlog.rs). After a standstill, a connection's input is stale until one of two things shows that its client's kernel has had nothing left to send.

- What had gathered in the socket was less than a quarter of the window that the kernel gave the connection at first. Then nothing was held back.
- The input ends with a whole command, and five looks in a row, a quarter of a second apart, find the socket empty. Once it has refused a write, the node withholds all replies for the first 2 seconds, and after that the last byte of the last. So a client whose callers wait for their replies is quiet whether it meant to be or not.

A stale write without an ID is refused, with an error that says how to get out. One with an ID is run. It was never promised to land soon or not at all: it has one outcome, and a client that gives up on it can fence it with `OUTCOME`. No connection is hung up on.

**The tests** are those of `backlog.rs`, above all `no_amount_of_input_ends_a_backlog_that_tcp_has_cut`, and those that follow `writes_that_a_closed_window_held_back_during_a_standstill_are_refused`. `a_write_with_an_id_is_never_stale_since_its_client_can_fence_it` covers IDs.

**Wrong guesses.**

- A higher limit only moves the bug.
- Reads that end with a command are no evidence by themselves. If a command's length divides the segment or the window, every read of a backlog does.
- The window that the kernel reports after the read is not the one that was filled, since a burst can raise it fortyfold. `tools/defects/aligned_backlogs.py` found that.
- Eight short arrivals in a row that ended with commands were once a third kind of evidence. [A proxy makes those of a backlog](late-behind-proxy.md).
- Withholding only the last reply does not quieten a client with many callers. Withholding all, again and again, would delay the reads and the trades of one that is never quiet.

**The cost.** A connection that had a quarter of a window waiting, with a write without an ID, gets its replies up to 2 seconds late. One that gives none of the evidence [is refused until it does](stale-for-minutes.md).
An abandoned write with an ID that nobody has fenced now lands when the node resumes. No format changed.

**What no node can see.** A proxy or a program that keeps abandoned commands in a queue of its own, and writes them once the connection has been quiet, is sending them anew. That is [the wait before the socket](late-on-the-wire.md).
