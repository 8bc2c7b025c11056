# Undoing a gift gave out twice a number that had only been read

`undo.py` wound back a counter whose next serial number a client had read but not yet taken, and it now winds back only the keys that are named as amounts.

**How it showed.** A gift raised `sold` to 1, and Ann read it. The script reversed the gift. Ann then took crown 2 with `IF sold LT 2 ADD sold 1`, and Bob also got crown 2.
Two runs of the script could do the same to a claim that adds and reads in one transaction. One run read the counter, the other reversed a later gift, and a claim raised it again, so the first run's guard held.

**The cause.** The script tried to tell from a counter's history whether it gives out numbers. A read leaves nothing there, so no such check can be right.

**The fix.** The script no longer looks. It takes back an add, a change from one integer to another, or a new integer, only for the keys in `BALANCES` and `INVENTORIES`.
This replaces the checks for [returned values](undo-repeats-serial.md), [later claims](undo-later-serial.md), [guards](undo-guarded-serial.md) and [comparisons by size](undo-compared-serial.md).

**The tests.** `test_nor_one_from_which_a_number_has_been_read_but_not_yet_taken` and `test_nor_one_that_another_run_of_the_script_winds_back_meanwhile`.
Six older tests expected a reversal of an integer in some other key, or an attempt at one. They now use an inventory or a text, or expect the refusal, and still require that no number repeats.
The second test at first passed with no check at all, since it interfered only at a question that the script no longer asks. It now interferes before the commit too.
The new refusal also hid the one for an expiring hash, so that test now requires its reason, and `tools/defects/undo_drops_expiry.py` uses inventories.

**Wrong guesses.** The four earlier checks.

**The cost.** A transaction that wrote an integer to any other key is refused, even if that is a price, until the key is named in `INVENTORIES`. That includes the listings, auction openings and bids of [the recipes](../../../docs/learn/economy.md).
