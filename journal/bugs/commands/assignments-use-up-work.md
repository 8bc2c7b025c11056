# Assignments to several fields used up a script's work

After `0e5ddb12`, a statement with several indexed targets cost up to 24 times the work.

**Who found it.** An independent model's test of the changes to scripts.

**How it showed.** In `tools/defects/assignments_use_up_work.py`, a script that filled three fields of 3,000 records was out of work. The last release served it.

**The cause.** To [assign from right to left](lua-differs-silently.md), the values went through a function that turned them round.

**The fix.** The values go into new locals, and from those to the targets in reverse. That has no call and allocates nothing. Sparing only the targets whose names differ would have left a swap three times as costly.

**What it costs.** The targets are now worked out after the values, so a statement that calls a function is left as it is. If it assigns to one place twice, the last value stays, as in the last release.

**The tests.** That script, and `a_statement_that_is_turned_round_is_charged_nothing_for_it`.
