# A redirect made a client repeat a write

A read in a pipeline that TCP had cut was answered `MOVED` although a write beside it ran, so a client that resends whole pipelines made that write twice.

**How it showed.** A pipeline of `INCR` and `GET` arrived in two segments. The `redis` crate's cluster client resent both, and a counter went from 7 to 9. `tools/defects/moved_pipeline.py` shows it.
With the write second, it also overtook the redirected read.

**The cause.** A session took a command for a lone one if it was alone in one read of the socket. That says nothing, since TCP may cut a pipeline anywhere and delay either part.

**The fix.** Any command of a connection may belong to the same pipeline, so the rule now covers the connection's whole life. It never has both a `MOVED` and a write without an ID, nor both a redirected read and any write.
If the write comes first, nothing is redirected. If the `MOVED` comes first, the write is answered `OVERLOADED`, and the connection is closed so that a new one can take it.
That refusal was [a bug of its own](write-after-moved.md), and has been removed.

**The tests.** `no_moved_follows_a_write_that_its_client_might_repeat` and `no_write_follows_a_moved_that_would_repeat_or_reorder_it`.

**Wrong guesses.**

- Remembering earlier writes is half a fix, since the write may still be on the wire.
- Closing the connection with each `MOVED` is sound, but it would forget the doubling that spares a client which cannot route `TXN`, and would disconnect that client many times a second.
- Closing without a reply leaves the write's outcome unknown to its caller, with no fault.
- Never redirecting is sound too, but most stock clients would then never use a restarted node again, nor leave one that is cut off.

**The cost.** A connection that writes without IDs is never told that its map is stale. It pays a hop, and on a node that is cut off gets `UNAVAILABLE` until its client refreshes the map.
A connection that is redirected before its first such write loses that write to `OVERLOADED`, and must reconnect. No format changed.
