# A recipe with one fixed ID could be fenced for good

Recipes that named their ID after the event could never be tried again once `OUTCOME` had fenced it.

**How it showed.** In `tools/defects/fenced_auction.py` a game server asks for the outcome of a close that it never sent. Every later close is then answered `fenced`, and the item and the bid stay in escrow.

**The cause.** The recipes relied on the ID to make an event happen once, so each event had only one ID. An ID has one outcome for ever, which need not be a commit.

**The fix.** An ID names one try, and a guard makes the event happen once. `loot`, `list`, `open_auction`, `close_auction`, `grant` and `charge_back` take a fresh ID for each try. `loot` gained a key that records that the item was made. While there, `claim` gained the guard that keeps it from overwriting an item.

**The test.** `test_every_recipe_can_be_tried_again_after_its_id_is_fenced` and `test_a_claim_does_not_overwrite_an_item`.

**Wrong guesses.** A fresh ID alone would have let a repeated `loot` make a second sword once the first had been sold.

**The cost.** There is one more key for each item. A repeated grant is answered `aborted` by its guard, where it was answered `committed`.
