# A node stopped reading ASYNC commands with spaced numbers

A node whose spool was full stopped reading after 65,536 gaps in the numbers, and each side then waited for the other.

**Who found it.** An independent model's test of clients.

**How it showed.** In `tools/defects/full_spool_stops_reading.py`, a client sends 300,000 reads with even numbers before it takes any reply.

**The cause.** Only consecutive numbers shared a run of refusals, and at the limit on runs the input was left waiting.

**The fix.** A run has any even spacing. There may be 262,144 runs, and beyond that the connection is ended.

**The test.** The script, and `refusals_keep_their_numbers_however_those_are_spaced`.

**Wrong guesses.** No encoding holds any numbers in bounded memory, so some limit must stay.

**The cost.** A connection's refusals may take 6 MiB. No format changed.
