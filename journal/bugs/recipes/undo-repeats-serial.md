# Undoing a claim gave a serial number out twice

`undo.py` wound back a counter of serial numbers as if it were a balance.
The fix and the cost below have been superseded: the script now [takes back an integer only in the keys that are named as amounts](undo-read-serial.md).

**How it showed.** In `tools/defects/undo_repeats_serial.py` the first of three claims is reversed, and the next player also gets crown 3.

**The cause.** The feed shows a serial counter as a plain `add`, and the script took back any add that the counter could cover.

**The fix.** The script asks for the transaction's outcome. If it returned any value, or had no ID, the script takes back only adds to the keys that the studio has named in `BALANCES`, and otherwise refuses the whole transaction and says why.

**The test.** `test_undo_does_not_wind_back_serial_numbers`.

**Wrong guesses.** Marking the adds that were read in the feed looked exact, but a reward reads its wallet just as a claim reads its counter. Only the game knows which is which.

**The cost.** A cheat's claim of a numbered item must be reversed by hand. A game that gives out numbers by reading a counter in a later request is not recognised, but such numbers can repeat anyway.
