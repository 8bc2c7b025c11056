# A reversed assignment called `__index` in the wrong order

Two names silently exchanged the numbers that a metatable gave them.

**Who found it.** An independent model's test of the fixes to Lua.

**How it showed.** `seat[id.ann], seat[id.bob] = ...` stored Bob before Ann.

**The cause.** A statement was turned round if it showed no call, but a metamethod is a call too.

**The fix.** A source that names `setmetatable` is left as it is, as in the last release.

**The test.** `assignment_reorders_lookups.py`, and a case in `core/lua/tests/as_in_redis.txt`.

**Wrong guesses.** None.

**The cost.** In such a source, the last of two assignments to one place stays, which the manual says.
