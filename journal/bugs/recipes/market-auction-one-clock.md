# One fast clock ended an auction

The market's guide called a script's `TIME` the cluster's time, but it was the wall clock of one node.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** Through a node that was two hours fast, an auction of an hour was settled at once, and gave 100 ore for one coin.

**The cause.** `TIME` in a script read the clock of the client's node.

**The fix.** It is the time on which a majority of clocks agree.

**The test.** `market_auction_one_clock`.

**Wrong guesses.** None.

**The cost.** A script that calls `TIME` needs other nodes to confirm the time.
