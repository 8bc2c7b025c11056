# Some of Lua 5.1 was refused

An escaped sign in a replacement, the table `arg`, and `c0` after a string all failed.

**Who found it.** An independent model's test of what the code assumes of its libraries.

**How it showed.** `string.gsub(s, ' ', '%-')` got an error, where Redis gives a hyphen.

**The cause.** Luau has the stricter rule of Lua 5.2, and no `arg`. `struct.unpack` took only a number for a length.

**The fix.** Needless escapes are taken out of a replacement. `arg` is declared in a script that uses it and has none of its own. A length may be a string.

**The test.** `tools/defects/script_dialect_refused.py`, and cases in `as_in_redis.txt`.

**Wrong guesses.** None.

**The cost.** None. Rarer differences remain, such as `string.gfind` and `cjson.new`.
