# A snapshot answered writes that found nothing to do

Inside a snapshot, a write that reads first was answered from the old moment if it found nothing to do there, so `FLUSHALL` could say `OK` and delete nothing.

**How it showed.** A connection pinned an empty cluster, and another made some keys. `FLUSHALL` on the first was answered `OK`, and `COPY` and `SMOVE` were answered 0. A block that held only `LCS` was refused as a write.
`tools/defects/snapshot_writes.py` shows it, at `dffd4bf` too.

**The cause.** A snapshot judged requests, and not commands. A write whose read phase leaves it no steps makes no request to refuse.
And a block that reads first ends in a write request, which checks that its keys are unchanged, even if all of its commands only read.

**The fix.** A write that reads first, and a block that holds any write, are refused before they read. A block of reads is served from the pin, where nothing changes.

**The test.** The last two stories in `core/redis/tests/transcripts/snapshots.txt`.

**Wrong guesses.** Refusing each write as it is queued would be simpler, but `EXEC` would then answer `EXECABORT` where it has always answered `ERR`.

**The cost.** None in speed or format.
