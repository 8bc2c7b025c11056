# A small step of one wall clock hid commits from a restore

A restore believed dates that were up to half a second late, from a leader whose wall clock had just stepped ahead.

**How it showed.** In the simulator, a leader's wall clock stepped 200 ms ahead while the two others were right. Its next commits were dated 199 ms after their acknowledgement, and were not marked as in doubt.
`restore --until` ends before the first commit with a later date, so a restore to a time in between would have left them out and reported success.

**The cause.** A node carries its readings of other clocks forward by its own wall clock too, since a step may be a short sleep. Only a step of over half a second drops them. After a smaller one every reading seemed to confirm the wrong clock, until the next round.

**The fix.** A date is [in doubt](clock-cut-until.md) while [some reading that still counts](../../../core/model/src/types/wall_time.rs) is older than a step ahead of more than 140 ms. Only the mark changes, and not the date.

**The tests.** `a_restore_believes_no_date_from_a_wall_clock_that_has_just_stepped_ahead` and `a_step_of_the_wall_clock_is_noticed_until_every_other_clock_is_read_again`. The mutant is `step_believed`.

**Wrong guesses.** None. A leap of the monotonic clock together with the wall clock looks like no step, and [needed a rule of its own](clock-leap-until.md).

**The cost.** A restore refuses the times for up to half a second after such a step or a sleep of that length, or for up to two seconds if another node has just died. No request waits longer, and no format changed.
