# `gsub` with a function nested only half as deep as in Redis

The wrapper that writes replaced numbers as Redis does took a nested call from C, and deep in a script it is now written in Lua.

**Who found it.** An independent model's test of the fixes to Lua.

**How it showed.** A template that was expanded 110 deep got `C stack overflow`. Redis and the last release serve 180.

**The cause.** The wrapper that spells a replacement is a call from C, so each level took two of Luau's 200.

**The fix.** A wrapper in Lua takes no such call, but [halves the replacements that a script may make](wrappers-use-up-work.md). So it is used only beneath more than 32 calls, of which a nested `gsub` takes at least four. Luau's limit of 200 is unchanged, and still bounds the thread's stack.

**The tests** are `nested_gsub_overflows.py` and `gsub_nests_as_deep_as_in_redis_and_replaces_alike_at_any_depth`.

**The cost.** At that depth, each replacement by a table or a function is about twice the work.
