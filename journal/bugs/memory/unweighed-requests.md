# Requests that compared long values took a node far beyond its memory

A coordinator counted only the bytes that a request would write, and now counts its guards, the members that it looks up and its memo too.

**How it showed.** In `tools/defects/unweighed_requests.py`, a node has lost its peers, and is sent thousands of requests of 30 to 60 KB. A node of 256 MiB reached 562 MiB with `SMISMEMBER`, 322 with guards, and 461 with blocks that had IDs and `ECHO`s.

**The cause.** A request of under 4 KiB is bounded only by the number of its like, which is tens of thousands. Its size was taken from the measure of what goes into the log, which leaves out all that is only compared.
Nothing else counted these, since they were too small for large commands, and came with `ASYNC` or from clients that had hung up.

**The fix.** Those bytes count against the coordinator's bound for requests, and what does not fit gets `OVERLOADED`.

**The test.** `a_request_counts_for_the_bytes_that_it_compares_and_those_of_its_memo`.

**Wrong guesses.** The measure itself was left alone, since it also decides which writes are large.

**The cost.** One more pass over a request's steps.
