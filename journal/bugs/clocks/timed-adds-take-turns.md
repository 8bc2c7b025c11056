# Timed adds take turns beside a trim or an `HSETNX`

This bug is open: an add in a script that calls `TIME` in its session conflicts with other adds if the script also trims its key, or claims its field.

**Who found it.** An independent model's test of the fixes to `TIME` and to Lua.

**How it shows.** 400 callers run a script across shards that calls `TIME` and adds to one score or field. Beside a trim that removes nothing, or after an `HSETNX` that changes nothing, it runs at about a seventeenth of the rate of the bare add, and 3 to 23% of calls are refused. The last release runs all three at one rate.

**The cause.** `is_overtaken` spares no add once its key has a step of `Reach::Any`, such as a trim. It also counts a claimed name against the adds of others, although the field was there before the read.

**Why it is open.** There was no time for a fix. The leader would have to know which rows each step has changed, and it knows only what the whole transaction has.

**The test.** `tools/defects/timed_adds_take_turns.py` showed it, and now holds, since its scripts declare their keys and so [run at the busy key's leader](../../decisions/lent-keys.md). The rule for sessions is as it was. `undeclared_timed_adds_take_turns.py` sends the same scripts with no key declared, and is expected to fail. It got about 2,000 replies in each way, against 63,000 for the bare add, and its control holds.
