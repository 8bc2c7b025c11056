# Ordinary scripts lost their room

The bounds on scripts made rolls of a die, and arithmetic beside a long string, too costly for scripts that had been served.

**Who found it.** An independent model's test of the bounds on scripts.

**How it showed.** 20,000 calls of `math.random(1, 6)` were refused every time, and so were 12,000 turns of arithmetic with an argument of 1 MB.

**The cause.** A roll cost 31 units instead of 16, and `setmetatable`, `bit`, `math.max` of strings and `string.gsub` had become dearer too. A run with a long string made a system call for the time at every ninth instruction.

**The fix.** Those functions cost about what they did. The server makes that system call at most once in 50 µs, and goes by the monotonic clock in between.

**The test.** `tools/defects/scripts_lose_their_room.py`, and `a_plain_call_of_the_library_costs_about_a_turn_of_a_loop`.

**Wrong guesses.** None.

**The cost.** A run that is watched at each instruction is still slower. The loop beside 1 MB reaches about 24,000 turns, where an unwatched run reached 50,000. `math.random` is unsafe code.
