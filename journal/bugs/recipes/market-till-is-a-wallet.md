# The market's till was a player's wallet

The till of market `m` was `wallet:{m}`, so a player called `m` could spend it.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** With no coins he bought 90 ore, and the till fell to -9,000.

**The cause.** Markets and players shared a prefix.

**The fix.** The till is `till:{m}`. The workload's markets and traders have tags of different families, so it did not have the fault. The economy's recipes also quote every name, since one with spaces could add clauses.

**The test.** `market_till_is_a_wallet` and `test_a_name_cannot_add_clauses`.

**Wrong guesses.** None.

**The cost.** A game that adopts the new recipes must rename its tills.
