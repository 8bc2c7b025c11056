# Scripts that stamped different fields conflicted

Once a script across shards had called `TIME`, its blind writes conflicted on their whole keys.

**Who found it.** An independent model's attempt to break the fixes to scripts.

**How it showed.** A quarter of 1,200 logins of different players got `OVERLOADED`.

**The cause.** `d5d086a1` ordered the time on every key but a counter.

**The fix.** Blind writes of fields, members and lifetimes are not ordered. Those of whole keys and of lists are.

**The test.** `tools/defects/timed_scripts_conflict.py`, and `scripts_that_stamp_different_fields_do_not_conflict`.

**Wrong guesses.** None but the cause.

**The cost.** Scripts that raced to stamp one field [needed another fix](time-runs-back-across-shards.md). Those that push times on one list still take turns.
