# A huge amount was rounded on its way to undo.py

The feed printed amounts beyond 2^53 as JSON numbers, which jq and JavaScript round.

**How it showed.** In `tools/defects/undo_rounded.py` an exploit of about 2^62 coins is reversed through the documented pipe, which leaves 504 coins where 100 were.

**The cause.** jq 1.6 holds numbers as doubles, and the script trusted whatever number reached it.

**The fix.** The feed writes an amount beyond ±2^53 as a string. The script refuses a number that large, since it may come from an older file that was rounded. `feed_to_sqlite.py` had the same fault in another form: its `INTEGER` column turned a sum beyond 64 bits into a float. That column now has no type.

**The test.** `test_a_huge_amount_is_reversed_exactly_through_a_tool_that_rounds_numbers` and `test_the_sqlite_example_keeps_huge_amounts_exactly`.

**Wrong guesses.** The SQLite example already passed such a sum as text, which looked like a fix, but the column's affinity converted it.

**The cost.** The format of the feed changed: a consumer must take `add` as a number or a string. A table that the older example made keeps its `INTEGER` column.
