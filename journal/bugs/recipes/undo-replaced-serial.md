# Undoing a guarded claim gave a serial number out twice

`undo.py` still wound back a counter of serial numbers if the feed showed its old and new values, and not an `add`.
The fix and the cost below have been superseded: the script now [takes back an integer only in the keys that are named as amounts](undo-read-serial.md).

**How it showed.** A claim guarded its drop with `IF drop EXISTS`, added to a field and read it. The script reversed it, so the next claim would have got the same number. So it did for a counter that was guarded with `EQ` or `NE`.

**The cause.** The [check for serial numbers](undo-repeats-serial.md) looked only at changes that have `add`. The feed has that form only if the transaction did no more with the key than add, compare by size and read.

**The fix.** The check also covers any change from one integer, or from nothing, to another integer.

**The test.** `test_nor_one_that_the_feed_shows_with_its_old_and_new_values`.

**Wrong guesses.** None.

**The cost.** The feed does not tell such an add from a `SET`. So a transaction that set an integer outside `BALANCES` must be reversed by hand if it returned a value or had no ID.
