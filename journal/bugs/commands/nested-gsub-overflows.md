# `gsub` with a function nested only half as deep as in Redis

This was a cost of writing replaced numbers as Redis does.

**Who found it.** An independent model's test of the fixes to Lua.

**How it showed.** A template that was expanded 110 deep got `C stack overflow`. Redis and the last release serve 180.

**The cause.** The wrapper that spells a replacement is a call from C, so each level takes two of Luau's 200.

**The fix.** Luau itself now [writes Redis's digits](concatenation-has-other-digits.md), so the wrapper has gone. Two earlier tries failed. A wrapper in Lua takes no such call, but [halved the replacements that a script may make](wrappers-use-up-work.md), which more scripts would meet.
`d6423512` used that wrapper only beneath more than 32 calls. A function could then be nested 191 deep, but a table's `__index` still only 98. It also [refused long strings in any deep call](deep-gsub-costs-work.md), so `52e926aa` undid it.

**The test.** `nested_gsub_overflows.py`.

**Wrong guesses.** The depth of the stack was taken for a sign that `gsub` was nested.

**The cost.** None.
