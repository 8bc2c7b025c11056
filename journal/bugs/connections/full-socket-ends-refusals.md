# An overloaded shared connection never recovered

An overloaded shared connection whose socket had filled passed for a bulk load, and then served only stale commands. It now counts as shared until it has caught up.

**How it showed.** Three nodes ran `workload run peak --multiplex --rate 4000 --surge 60000@2s+8s`. Commits fell to between 2 and 46 a second, and stayed there after the surge.

**The causes.** There were three, all in [`overload.rs`](../../../core/redis/src/session/overload.rs).

- A session [refuses the excess](../../decisions/shared-connection-overload.md) only of a connection whose reads look like those of many callers. Once the socket was full, TCP's window cut the reads within commands, as a loader's are cut.
- Replies that filled the socket for an instant counted as a stall by the client, which ended the overload.
- The pipeline was sized by its own recent rate, so it shrank for as long as round trips were long.

**The fix.** The shape of reads is ignored while a shared connection has a backlog, a brief stall excuses nothing, and the pipeline holds at least one interval's work at its best rate.
With the first two, the same run committed 13,000 to 17,000 a second in the surge and recovered in a second, or in two with two busy loops on each core. One run on a starved machine stayed at 50 a second, which showed the third cause.

**What is left.** With all three, on a very busy machine, the rate fell from 18,000 to 2,600 a second in the second half of the surge, and recovered two seconds after it. Why it fell is not known. A bulk load that is begun on a shared connection before that has caught up may be refused in part.

**The tests** are the three whose names begin with `an_overloaded_connection_`.
