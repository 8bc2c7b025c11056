# An idle cluster refused its only client

An idle cluster took its only client for many callers, and refused much of its pipeline. A write now counts as a caller's only if it is small, and at most one counts in 10 ms.

**How it showed.** In `tools/defects/lone_pipeline_refused.py`, some of 30 redis-py pipelines of 20,000 commands got `OVERLOADED`. The same bytes were never refused as one write, and always as pieces a tenth of a millisecond apart.

**The cause.** A session [refuses the excess of a shared connection](../../decisions/shared-connection-overload.md), and took a connection for shared after 16 reads that were under 64 KiB, ended with a whole line and overlapped earlier commands. redis-py writes pieces of 6 KB that end so. If the node read 16 of them one by one, which takes under 2 ms, the load was shared for good, and was refused once its backlog had stood for 300 ms.

**The fix.** Two things tell a loader from callers, and each covers a case that the other does not.

- A piece of more than 4 KiB counts against sharing, until a connection is known to be shared. That covers redis-py however slowly it runs.
- The 16 small writes must be 10 ms apart. A loader that writes each command by itself fills the session's queue in less than those 160 ms, and all its later reads are full.

**What is left.** A loader that writes each command by itself, faster than it is served but too slowly to fill the queue, sends the same bytes at the same times as many callers would. Whether the client is reading its replies would tell them apart, but TCP shows that only after a whole window of replies.
A shared connection that is far past capacity from its first moment is taken for a loader, and is slowed down instead of being refused.

**The test** is `a_lone_pipeline_is_not_taken_for_many_callers_however_it_is_cut_up`.
