# A leap of both of a leader's clocks hid commits from a restore

A restore believed the late dates that a leader gave after both of its clocks had leapt, and now believes only a date that another clock has come near.

**How it showed.** In the simulator, a leap of 400 ms dated commits 399 ms after their acknowledgement, and none was marked as in doubt.
One such commit ended a restore to any time before its date. On real nodes, after a leap of 1.4 s, a restore reported success with 83 of 151 acknowledged trades.

**The cause.** Readings of other clocks are [carried forward by the clocks that leapt](clock-small-leap.md). To the node it looks just like a pause, after which the same dates are right. A [step of the wall clock alone](clock-step-until.md) can be seen.

**The fix.** Each message carries its sender's wall clock, and so does each reading. A worker [keeps the latest such time](../../../core/model/src/types/time.rs), which has surely come unless that other clock is wrong too.
A date is [in doubt](clock-cut-until.md) if it, or the worker's present time, is more than 150 ms after that. Only the mark changes, and not the date.
A restore that refuses a time now [names the nearest times](../../../shell/cli/src/backup/replay.rs) that it accepts, from among 200,000 records on either side.

**The tests.** `a_restore_believes_no_date_from_two_clocks_that_have_just_leapt`, `no_date_is_borne_out_after_a_leap_until_another_clock_has_come_near_it`, `a_refusal_names_the_nearest_times_that_are_accepted` and the script `clock_leap_until`. The mutant is `leap_believed`.

**Wrong guesses.** A first attempt was undone, because a pause of 300 ms put up to 14 of 50 right dates in doubt. But a time is refused only if the last commit before it is in doubt, and under load a believed one follows within milliseconds.

**The cost.** No request waits longer, and no format changed. With right clocks on three real nodes, `restore --check --until` was tried every 100 ms.

| load | times refused |
|---|---|
| 8,500 trades and 42,000 reads a second, in a closed loop | 0 of 120 |
| twelve times as much offered as was served | 0 of 120 |
| two writes a second, with expiries | 0 of 120 |
| 2,000 trades a second, with pauses of 0.3, 1 and 3 s, a kill and a restart | 0 of 220 |

If a commit in doubt is the last before a quiet spell, the whole spell is refused. A restore without `--until` is never refused.
No date is believed from a leader whose peers are all more than 150 ms away, one way, since a leap cannot be told from that delay.
