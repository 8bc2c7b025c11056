# Undoing a gift gave out again a number that was taken under a guard

`undo.py` wound back a counter from which a later transaction had taken a serial number by comparing and adding, which returns no value.
The fix and the cost below have been superseded: the script now [takes back an integer only in the keys that are named as amounts](undo-read-serial.md).

**How it showed.** A gift raised `sold` to 1. Ann read it, and took crown 2 with `IF sold EQ 1 ADD sold 1`. The script reversed the gift, and Bob also got crown 2.

**The cause.** The [check of later transactions](undo-later-serial.md) asked only whether they had returned a value.

**The fix.** It also refuses if the feed shows a later change to that counter with its old and new values, so that it was more than an add. Reversals are exempt, and so are the transactions that they have reversed.

**The test.** `test_nor_one_from_which_a_number_was_taken_under_a_guard`.

**Wrong guesses.** None.

**The cost.** An add outside `BALANCES` is not taken back after a later transaction has set or compared that counter, until that one is reversed too.
