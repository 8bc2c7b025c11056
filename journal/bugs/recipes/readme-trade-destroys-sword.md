# A sample trade destroyed a sword

The trade in the TypeScript package's README overwrote a sword that the buyer already had.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** Two swords became one.

**The cause.** It lacked the `ABSENT` guard. The trade in the guide to history had no guard on the sword at all, and the market's `list` had none on its lot.

**The fix.** All three have their guards.

**The test.** `readme_trade_destroys_sword` and `test_no_recipe_rounds_an_amount_or_overwrites_a_lot`.

**Wrong guesses.** None.

**The cost.** None.
