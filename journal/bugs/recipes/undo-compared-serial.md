# Undoing a gift gave out again a number that was taken under a comparison by size

`undo.py` wound back a counter from which a later transaction had taken a serial number under a comparison by size, which the feed shows as a plain add.
The fix and the cost below have been superseded: the script now [takes back an integer only in the keys that are named as amounts](undo-read-serial.md).

**How it showed.** A gift raised `sold` to 1. Ann read it, and took crown 2 with `IF sold LT 2 ADD sold 1`. The script reversed the gift, and Bob also got crown 2.

**The cause.** The [check for guards](undo-guarded-serial.md) looked for a change with old and new values. A counter that was only compared by size has neither, and the feed does not show guards.

**The fix.** The script no longer asks what kind of change it was. It refuses after any later change to that counter, except by reversals, and by transactions that they have reversed and that returned no value.

**The test.** `test_nor_one_from_which_a_number_was_taken_under_a_comparison_by_size`.

**Wrong guesses.** None. A transaction that reads a counter and leaves it alone is not in that key's history, but it takes no number that the next reader would not get too.

**The cost.** An add outside `BALANCES` is not taken back after a later plain add to that counter either, until that one is reversed too. Name such keys in `BALANCES` if they give out no numbers.
