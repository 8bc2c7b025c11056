# `RENAME` and `COPY` starve on a key that is written all the time

This bug is open: a command that reads before it writes gets `OVERLOADED` from a healthy shard, if its source is written once in each round trip.

**How it shows.** In `tools/defects/starved_rename.py`, a few connections add to a counter while another copies it. Some copies are refused. A refusal comes within the 3 seconds and has no effect.

**The cause.** These commands [commit only if what they read is unchanged](commands-that-read-first.md), and otherwise start again. Nothing holds the writers back meanwhile.

**Why it is open.** No number of retries helps, since a source that changes between every read and its commit fails them all. The source would have to be locked from the read until the commit, which is a new phase in the commit protocol, and would let one slow client hold up a hot key's trades. That has not been tried.

**The test.** The script is an expected failure. It depends on timing, so it may pass by chance.
