# The count of damage was zero again within seconds

The counter behind `TallyportDiskDamaged` belonged to the engine that the damage closed, so the alert seldom fired.

**Who found it.** An independent model's test of disks and the operator's tools.

**How it showed.** After one byte of a table rotted, `tallyport_scrub_errors_total` was above zero for under two seconds.

**The cause.** The node opens a new engine in the same process. Only the scrub raised the counter, so damage that a request, a compaction or a start met first was never counted.

**The fix.** The process owns the counter, and every finding of damage raises it.

**The test.** `tools/defects/damage_alert_forgets.py` runs real processes. In Rust: `the_count_of_damage_outlasts_the_disk`.

**Wrong guesses.** None.

**The cost.** None. The count still ends with the process.
