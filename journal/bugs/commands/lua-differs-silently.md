# Some corners of Lua silently give other answers than in Redis

This bug is open: Luau has escapes, patterns and rules that Lua 5.1 lacks, and a script that meets one gets no error.

**Who found it.** Two independent models' comparisons with Redis.

**How it shows.** Of 25 small scripts that were run beside a real Redis, 10 gave its answer, 4 gave an error, and 11 gave another answer. `tools/defects/lua_differs_silently.py` has each kind of those, and is expected to fail.
The errors were for `sha1hex(nil)`, `cjson.new`, `string.gfind` and a size above 8 in `struct`. `gsub` with `%-`, `arg` and `c0` no longer differ.

**The cause.** The escapes, `%g`, `__len` and the base of `math.log` come from later versions of Lua. Lua 5.1 leaves the order of a multiple assignment and the length of a table with holes undefined. Redis's `cmsgpack` reads integers from 2^63 as negative, and takes a limit of zero for none.

**What is left to try.** No fix was tried. The escapes can be refused before compiling, and the functions can be wrapped. The assignments and the holes need changes to Luau itself.
