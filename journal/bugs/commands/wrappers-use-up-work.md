# Wrappers of cheap functions used up a script's work

After `0e5ddb12`, a loop could call `string.len`, `math.log` and several other functions only half as often as in the last release.

**Who found it.** An independent model's test of the changes to scripts, and a search for the longest loop over each of 30 statements that the last release and this one serve.

**How it showed.** The last release served 31,000 calls of `string.len` or `math.ldexp`, and this one 15,000 and 10,000.

**The cause.** To [give Redis's answers](lua-differs-silently.md), they got wrappers in Lua, in which each call and each return is work.

**The fix.** The cheapest are wrapped in Rust, and the prelude is compiled with its helpers inlined.

**What still costs more.** `%q`, and `tonumber` with a base, which both write numbers as Redis does. A loop of those gets 70% to 85% as far as in the last release.

**The test** is `cheap_functions_can_be_called_as_often_as_in_the_last_release`.
