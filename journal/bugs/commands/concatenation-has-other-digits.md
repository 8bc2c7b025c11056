# `..` wrote other digits than Redis

Luau writes a number with as many digits as it needs, and Lua 5.1 with 14. So `'price:' .. 0.1 + 0.2` named another key than in Redis, and so did `%s` and `table.concat`.

**Who found it.** A [comparison with Redis](lua-differs-silently.md).

**The cause.** The library's functions each had a wrapper that spelt numbers, but an operator cannot be wrapped.

**The fix.** Luau turns a number into text in one function, which is alone in its object file. `core/lua/src/number/coercion.rs` defines that function's symbol, so the linker leaves Luau's out. All the wrappers that spelt numbers went, which also let [`gsub` nest as deep as in Redis](nested-gsub-overflows.md).

| option | why not |
|---|---|
| Rewrite the source, so that each operand of `..` goes through a function | It needs a whole parser of expressions, and each call is work, which would refuse loops that are served today. |
| Rewrite the bytecode | It has the same cost, and depends on a format that changes with Luau. |
| Keep a patched copy of Luau | It would have to be kept up for one line. |

**The tests.** `tools/defects/concatenation_has_other_digits.py`, the last cases of `as_in_redis.txt`, and `every_number_becomes_the_text_that_c_gives_it`, which compares random numbers with the C library's `%.14g`.

**The cost.** The manual had promised all the digits. A script that relies on that, as for a time in microseconds, must use `string.format('%d', n)`, and the changelog says so. A fraction that becomes text counts for 4 units of work, where a turn of a loop counts for 8.
