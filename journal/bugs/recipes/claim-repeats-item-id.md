# A claimed item could have a looted item's ID

The recipe for a drop named an item `DROP-BUYER`, so a player called `1` got a second `sword-1`.

**Who found it.** An independent model's test of the clients and connectors.

**How it showed.** Two inventories held an item with one ID.

**The cause.** The player chose a part of an ID that had the same form as the game's own.

**The fix.** The ID is `DROP:BUYER`, and no other has a colon.

**The test.** `test_a_players_name_cannot_give_a_claimed_item_the_id_of_a_looted_one`.

**Wrong guesses.** None.

**The cost.** None.
