"""A server's callers share one connection, and save a document of 5 KB twenty times a second. Each reply is read as it
comes. The node is paused once, for three seconds. Forty seconds later, writes must be served, on this connection or,
if the node has closed it, on the next.

The previous release promised that such refusals last "about nine seconds at most" (N5), and a program that relies on
that must keep working; a shard with a majority keeps serving (P6). Instead every write is refused, and the connection
stays open, until it has sent 1 GiB, which at this rate takes three hours.

Cause: Backlog::is_endless (core/connections/src/clients/backlog.rs) needs arrivals of at most 4 KiB, or pauses of 250 ms.
Larger writes that come more often give neither. The test's cases in pauses.rs leave out just that pair.
The control's documents have 3 KB."""

from rig import CONTROL, encode, judge
from standstills import serve_again

judge(lambda: serve_again(encode(("SET", "document", "x" * (3000 if CONTROL else 5000))), interval=0.05))
