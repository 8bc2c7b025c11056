# `gsub` with a function nests only half as deep as in Redis

This bug is open, and is a cost of writing replaced numbers as Redis does.

**Who found it.** An independent model's test of the fixes to Lua.

**How it showed.** A template that was expanded 110 deep got `C stack overflow`. Redis and the last release serve 180.

**The cause.** The wrapper that spells a replacement is a call from C, so each level takes two of Luau's 200.

**The fix.** None has been made. A wrapper in Lua takes no such call, but [halved the replacements that a script may make](wrappers-use-up-work.md), which more scripts would meet.

**The test.** `nested_gsub_overflows.py` is expected to fail.

**Wrong guesses.** None.

**The cost.** None.
