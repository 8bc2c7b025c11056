# A connection stayed overloaded on an idle cluster

After two seconds of overload, a connection had 97% of its later pipelines refused, for good.

**How it showed.** `tools/defects/overload_never_ends.py` sends a surge, waits, and then sends 1,000 `SET`s once a second. 29,008 of 30,000 were refused.

**The cause.** A session left its overload after six calm intervals in a row, but it counts intervals only when it is polled, and an idle session is not polled.
Each later pipeline filled a read, which started the count again. Meanwhile the rate by which the pipeline is cut faded to nothing.

**The fix.** An overload also [ends](../core/redis/src/session/overload.rs) when input arrives and all that came before it has been answered, unless that input was already waiting in the socket.
Such a connection has no backlog to cut.

**The test** is `a_connection_that_has_caught_up_with_an_overload_has_no_burst_refused`.

**Wrong guesses.** Counting idle time as calm intervals would not help a loader that sends each pipeline as soon as the last has been refused.
The first version of the test polled the session every millisecond, and so passed without the fix.

**The cost.** If a pipeline empties for a moment in a true overload, its backlog grows for 0.3 seconds before it is cut again.
