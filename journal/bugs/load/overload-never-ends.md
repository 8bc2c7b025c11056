# A connection stayed overloaded on an idle cluster

After two seconds of overload, a connection had 97% of its later pipelines refused, for good.

**How it showed.** `tools/defects/overload_never_ends.py` sends a surge, waits, and then sends 1,000 `SET`s once a second. 29,008 of 30,000 were refused.

**The cause.** A session left its overload after six calm intervals in a row, but it counts intervals only when it is polled, and an idle session is not polled.
Each later pipeline filled a read, which started the count again. Meanwhile the rate by which the pipeline is cut faded to nothing.

**The fix.** An overload also [ends](../../../core/redis/src/session/overload.rs) when input arrives after a pause, and all that came before it has been answered.
Without a pause, that makes the interval a calm one, so a loader that sends each pipeline as soon as the last is answered is served again after 0.3 seconds.

**The test** is `a_connection_that_has_caught_up_with_an_overload_has_no_burst_refused`.

**Wrong guesses.** Ending the overload whenever the pipeline was empty ended true overloads too, and their callers then resent five times as much.
The first version of the test polled the session every millisecond, and so passed without the fix.

**The cost.** None is known. A loader that never pauses, and whose every pipeline takes over 50 ms even to refuse, still keeps an earlier overload going.
