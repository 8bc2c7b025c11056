# The slow log

**Conclusion.** `SLOWLOG` keeps a slow request's name, ID and first keys, and never a value. The time of each stage is given as the command's last argument, so stock Redis clients can read the entry.

**The problem.** The metrics said that requests were slow, but not which ones, or what they had waited for.

**Where the stages go.** An entry of Redis's `SLOWLOG GET` has six items, and clients read them by position. A seventh item would be the tidy place for the stages, but a client that reads exactly six would lose its place in the stream.
So the stages are the command's last argument, where Redis itself puts notes such as "... (2 more arguments)". redis-cli and redis-py, with RESP2 and RESP3, were seen to show them unchanged.

**What is kept of the command.** Redis copies the arguments of a slow command when it ends, because it still has them. Here a command's bytes are gone long before its answer comes.

| option | what became of it |
|---|---|
| Copy every command, in case it is slow | Argued, not built. It allocates for every request, and puts values in the log. |
| Have the coordinator describe a slow request from its steps | Argued, not built. It costs a fast request nothing, but the coordinator cannot see a request that was slow because of its pipeline. |
| Keep the command's name, its ID and its first few keys | **Chosen.** A short key is copied inline and a long one is shared, so nothing is allocated. No value can reach the log, so there is no list of secret arguments to keep up to date. |

A loop that started and finished a request's timing, with 500 in flight, took 170 ns for a `GET` and 670 ns for a trade, and 370 to 600 ns when every request was logged.
That was the `quick` profile on a machine at a load average of about 80, and the order of those figures is noise. A trade costs over 100 µs in all. The cost on a running cluster was not measured.

**Timing the stages.** The coordinator notes what a call is waiting for whenever the call has done all that it can, using the time that it already has. It reports the totals only for a call that reached the threshold.
Shards send no extra message. They already say when a request has waited a millisecond for a lock, so a shorter wait shows as `prepare` or `decide`.

**Under overload every request is slow.** Each worker therefore has a ring of its own, an entry is moved into it unformatted, and `SLOWLOG GET` merges the rings.
The default threshold is 25 ms and not Redis's 10, because a healthy trade between machines takes longer than 10 ms.
