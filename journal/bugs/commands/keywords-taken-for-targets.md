# Keywords were taken for the targets of an assignment

A source of 64 KiB held its node for over a second, and a harmless table turned off the reversal of assignments.

**Who found it.** An independent model's test of the fixes to Lua.

**How it showed.** `or,or=x`, repeated 8,100 times, held a thread for 1 to 1.9 s, and nine such requests caused up to 40 elections. A table with `end, KEYS[1], ARGV[1], n = 2` in it made another statement differ from Redis.

**The cause.** The scan took `or` and `end` for names where it looked for targets, but not where it looked for the end of the values. So it followed each false statement to the end of the source, or gave up.

**The fix.** A keyword is no name. A statement now always ends where the next may begin, so each token is gone over once for each level of nesting.

**The test.** `bad_source_stalls_node.py`, `constructor_stops_turning.py`, `a_keyword_is_no_target`, and a case in `core/lua/tests/as_in_redis.txt`.

**Wrong guesses.** None.

**The cost.** None.
