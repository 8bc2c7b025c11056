# The console's pages of history took a node far beyond its memory

Nothing bounded the console's pages of history, and a node now holds one large page at a time, of at most 12 MiB.

**How it showed.** In `tools/defects/console_history_memory.py`, sixty requests for the history of a key that was written by a transaction of 7 MB took a node of 256 MiB to 504 MiB. It takes an admin, or anybody on an open node.

**The cause.** The [bounds on pages](history-memory.md) were put in the sessions, and the console has none. Each of its 64 threads built a page whole, copied it four times, and kept it until its browser had taken it.
A line names its key once for each field, so even one page had no bound.

**The fix.** A page of over 256 KiB needs the console's one room until it has been sent, and gets 503 if that is taken. A page of over 12 MiB gets 413, with the advice to use `tallyport history key`, which streams.

**The test.** `only_one_large_page_of_history_is_held_at_a_time_and_none_that_is_huge`.

**Wrong guesses.** Letting one request at a time ask would make a key on a lost shard hold up the history of every other.

**The cost.** The console cannot go past a huge transaction in a key's history. Of two admins who ask for large pages at one moment, one must ask again.
