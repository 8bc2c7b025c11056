# The library bit gave other numbers than Redis's

Fractions, and numbers from 2^51 up, were turned into other bits than in Redis.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** A usual FNV-1a in Lua gave another hash.

**The cause.** Arguments went straight to Luau's `bit32`, which truncates. Redis adds 2^52 + 2^51, and takes the low word of the sum.

**The fix.** `bit` is written in Rust, and converts in that way.

**The test.** `tools/defects/bit_differs_from_redis.py`, and a case in `as_in_redis.txt`.

**Wrong guesses.** None.

**The cost.** A script that has stored such numbers under an earlier release gets Redis's numbers instead.
