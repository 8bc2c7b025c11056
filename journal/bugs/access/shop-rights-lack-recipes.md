# The manual's rights did not run its recipes

The list for `shop` now has `~opened:*`, `~top-sellers` and `~outbox`.

**Who found it.** An independent model's test of a studio's work by the manual.

**How it showed.** Opening an auction, a sale and a delivery got `NOPERM`.

**The cause.** The guide gained keys, and nothing ran it with the list on the other page.

**The test.** `tools/defects/shop_rights_lack_recipes.py`, which reads the list from the page.
