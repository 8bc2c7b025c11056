# Collecting scripts' garbage held a worker for seconds

With many scripts compiled, a crowd of scripts that each made a long string kept a worker from answering anything else.

**Who found it.** An independent model's test of the fixes to the bounds on scripts.

**How it showed.** After 60 scripts of 60 KB were loaded, 1,000 clients each made a string of 600 KB, and a `PING` waited 7 to 9 s.

**The cause.** A collection followed each 512 KiB of garbage and went through all compiled scripts, and nothing counted its time.

**The fix.** A collection's CPU time is taken from the turn's allowance. It also waits until the garbage is a quarter of what is live.

**The test.** `tools/defects/collections_hold_worker.py`, and `collections_count_against_the_turn` in `core/lua/tests/time.rs`.

**Wrong guesses.** None.

**The cost.** A thread's interpreter may hold a quarter more memory.
