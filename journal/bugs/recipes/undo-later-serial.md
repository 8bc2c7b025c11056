# Undoing a gift gave another player's serial number out twice

`undo.py` wound back a counter from which a later transaction had taken a serial number, if the reversed one had returned no value itself.
The fix and the cost below have been superseded: the script now [takes back an integer only in the keys that are named as amounts](undo-read-serial.md).

**How it showed.** A gift of a crown added to `sold` and read nothing. Ann then claimed crown 2. The script reversed the gift, and Bob also got crown 2.

**The cause.** The [check for serial numbers](undo-repeats-serial.md) asked only what the reversed transaction had returned. Its add was taken back while the counter held at least that much, whoever had added since.

**The fix.** For an add outside `BALANCES`, the script reads the counter, and then its history. It refuses if a later transaction changed that counter and returned a value, or had no ID.
The reversal is guarded by the value that was read, so a claim that comes in between aborts it. A change that the feed shows with its old and new values already had such a guard.

**The tests.** `test_nor_one_from_which_a_later_transaction_has_taken_a_number` and `test_nor_one_from_which_a_number_is_taken_while_the_script_runs`.

**Wrong guesses.** None.

**The cost.** The script cannot tell which value a later transaction returned, so it refuses some adds to an inventory that it could have reversed. It asks for the outcome of each later change to the counter.
A reversal can abort on a busy counter that is not in `BALANCES`, and must then be run again.
