# A standby dropped patterns that both operators allowed

[The rules that both sides give](standby-misjudges-narrowing.md) named each key pattern twice, and they now name it once.

**Who found it.** An independent model's test of that change.

**How it showed.** In `tools/defects/standby_drops_common_patterns.py`, strangers lost two of 17 shared key patterns, and a channel.

**The cause.** Reading and writing each had a rule, and the list was cut at a user's limit of 32.

**The fix.** A pattern that may be both read and written has one rule.

**The test** is the script.

**The cost.** None.
