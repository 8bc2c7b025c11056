# A late bid went to the next auction

A bid did not name its auction, so it went to whichever was open when it arrived.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** Ann bid for 90 ore, and paid 900 coins for 1.

**The cause.** Every auction of a market has the same key. The economy's recipe likewise let an auction's number be used again.

**The fix.** A market numbers its auctions, and a bid gives the number. The economy's `open_auction` records each number, and refuses one that was used.

**The test.** `market_bid_hits_next_auction` and `test_an_auctions_number_is_not_used_again`.

**Wrong guesses.** None.

**The cost.** The `market` workload reads the number before each bid, which adds a read to 5% of its transactions.
