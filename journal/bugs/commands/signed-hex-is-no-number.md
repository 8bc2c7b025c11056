# A signed hexadecimal string was no number

`bit` and `math.randomseed` refused `'-0x10'`, and the table `arg` was wrong in a script with its own `select`.

**Who found it.** An independent model's test of the bounds on scripts.

**How it showed.** `bit.tobit('-0x10')` raised an error where Redis gives -16.

**The cause.** Those functions had moved to a parser that knew only whole hexadecimal numbers without a sign. The declaration of `arg` called whatever `select` was in scope.

**The fix.** Other hexadecimal numbers go to the parser of scores, which mends `cjson` and `struct` too. The declaration calls `__select`.

**The test.** `tools/defects/signed_hex_is_no_number.py`, and two cases in `core/lua/tests/as_in_redis.txt`.

**Wrong guesses.** None.

**The cost.** A script has one more global.
