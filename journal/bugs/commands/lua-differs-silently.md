# Some corners of Lua silently give other answers than in Redis

This bug is open: most such corners now give Redis's answer or an error, but those that come from the layout of Luau's tables, or from its compiler and its generator, do not.

**Who found it.** Two independent models' comparisons with Redis, and then 260 small scripts that were run beside Redis 7.0.15.

**How it showed.** Of the first 25 scripts, 11 silently gave another answer. The 260 showed about 20 more kinds.

**The cause.** Luau follows later versions of Lua, has its own casts from numbers to C's integers, and lets strings hold zero bytes where Lua 5.1 passes them to C.

**The fix.** There are two rules.

- Where a writer for Luau and a writer for Redis would each expect an answer of their own, the script gets an error that says what to write. That is `\x`, `\z`, `\u`, `__len`, `__iter`, long hexadecimal numbers, `%g`, zero bytes in patterns and in `string.format`, a base for `math.log`, and `table.insert` below 1. To give Redis's `x41` for `\x41` would have silently changed what stored scripts do.
- Elsewhere it gets Redis's answer: the order of a statement's assignments, `cmsgpack`'s limit of zero and its integers from 2^63, numbers as subjects, patterns and replacements, integers beyond 32 bits, and the sign of a NaN.

The assignments are turned round in the source (`assignments.rs`). That [leaves out a statement that calls a function](assignments-use-up-work.md).

**What it costs.** A script that used one of the refused forms must be changed. A few functions [count for more work](wrappers-use-up-work.md).

**The tests.** `what_luau_would_take_otherwise_than_redis_is_refused`, and the last cases of `as_in_redis.txt`, whose replies are a real Redis's.

The digits of `..` have [a fix of their own](concatenation-has-other-digits.md).

## What is left

`tools/defects/lua_differs_silently.py` is expected to fail.

- **The order of `pairs`, and `#` of a table with holes,** depend on the sizes and hashes inside a table. An error for every hole would refuse `unpack({1, nil, 3})`, on which the two agree, and finding holes would make each `#` go through its table.
- **The seeds of `math.random`** give Luau's numbers, on which stored results may rest.
- **A few oddities of Lua 5.1's compiler,** which the [manual](../../../docs/reference/scripts.md#the-language) lists.

Only Lua 5.1 itself would end the first and the last. It [has no hook](../../decisions/lua-interpreter.md) inside a pattern, so the sandbox would have to be built again.
