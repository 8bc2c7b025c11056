# A node read far more than it could answer in time

When 3,000 connections each sent a burst, the node read them all at once, and answered the last 14 seconds later.

**How it showed.** `tools/defects/late_bursts.py` sends 2,000 `ASYNC GET`s on each connection.

**The cause.** A worker read 64 KiB from a connection at its first visit, but ran only 32 commands at each. Nothing bounded what all the connections together had had read.

**The fix.** Connections that hold input which has yet to run have [a queue of their own](../../../core/connections/src/clients/rotation.rs), which gets every other call.
While it holds 32 or more, reads are small, and each connection in it runs all that it holds before the next begins. The rest waits in the sockets.

**The test** is `what_is_read_is_soon_run_however_many_connections_send_bursts`. Its clock counts calls.

**Wrong guesses.** Small reads alone were not enough. The connections that had been read in full before the crowd was noticed still needed sixty rounds of all the others.

**The cost.** Connections with bursts can take half of a worker's calls from those with single commands, however many those are.
In such a crowd there are more reads, and a shared connection's excess waits in its socket instead of being refused.
