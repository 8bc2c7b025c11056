# The market's scripts rounded large amounts

A purchase of more than 2^53 units made coins and destroyed ore.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** One committed purchase changed the coins by +3 and the ore by -2.

**The cause.** Lua computes in floating point. The scripts for auctions and bids did too.

**The fix.** The scripts abort an order, a bid or an auction above 10^15. Every sum is then exact, and a larger lot or balance is only compared. `COLLECT` returns a larger count as a string.

**The test.** `market_rounds_large_amounts` and `test_no_recipe_rounds_an_amount_or_overwrites_a_lot`.

**Wrong guesses.** Refusing a large lot when a buyer meets it would have let one seller block the market.

**The cost.** None.
