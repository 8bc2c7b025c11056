# A slow answer sided with a fast clock

A restore believed a date that was 399 ms late, because one slow answer seemed to confirm a fast clock which a prompt answer contradicted.

**How it showed.** It was suspected from reading the code. In the simulator, a leader's clock was 0.25 or 0.4 s fast, and its link to one other node became as slow just before it asked for the time. Commits were then dated 249 and 399 ms after their acknowledgement, and were not in doubt, although [the margin](clock-cut-until.md) is 150 ms.

**The cause.** A clock that may show the same time as a node's own is taken to. A slow answer leaves room for much, so it counted as an exact second vote for the wrong clock.

**The fix.** If any reading contradicts a node's own clock, a date is believed only if [the readings' real bounds](../../../core/model/src/types/wall_time.rs) give a majority for its being within 150 ms of the truth, on each side. The dates themselves have not changed.

**The tests** are `nor_one_from_a_fast_clock_that_only_a_slow_answer_seems_to_confirm`, and `a_slow_answer_does_not_side_with_a_wrong_clock_against_a_prompt_one`, which also has a clock that is behind. The mutant is `slow_answer_confirms`.

**Wrong guesses.** The first scenario passed without the fix. The link had become slow so early that no question was delayed.

**The cost.** A restore also refuses the times at which one clock was wrong, and a leader's round trips to the right ones took more than about 80 ms. No request waits longer, and no format changed. Records that were written before the fix keep their marks.
