# An auction whose close was undone could not be closed again

A reversed transaction keeps its outcome, so a recipe with a fixed ID answered `committed` and did nothing.

**How it showed.** In `tools/defects/undo_strands_auction.py` a close is reversed and sent again. It is answered `committed`, and the item and the bid stay in escrow.

**The cause.** It is that of [the fenced auction](fenced-auction.md): the event had only one ID.

**The fix.** Each try has a fresh ID, and the guards decide.

**The test.** `test_an_auction_can_be_closed_again_after_its_close_is_undone`.

**Wrong guesses.** The script first passed for no good reason, since it took the close's ID from a second call of the recipe, and so reversed nothing. It now takes the ID from history, and requires the reversal.

**The cost.** There is none beyond that of the fenced auction.
