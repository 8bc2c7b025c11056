# The example shops took negative prices

A listing at a negative price gave its buyer coins that were never in the game.

**How it showed.** In `tools/defects/shop_negative_price.py` a player buys his other account's listing at a price of minus a million.

**The cause.** The only check was the guard that the buyer has at least the price, which every negative price passes.

**The fix.** The Python and TypeScript shops refuse a price that is not a positive whole number, in the one function through which every payment goes, and when an item is listed.

**The test.** `test_the_example_shop_takes_only_a_positive_whole_price`, and `test_the_example_shop` for TypeScript.

**Wrong guesses.** There were none. The shell recipes of the guide are not affected, since `-$price` makes a negative price a syntax error.

**The cost.** There is none.
