# A brief cut let a fast clock hide commits from a restore

A restore believed dates that were up to half a second late, which one fast clock could give although all three nodes ran.

**How it showed.** In the simulator, a follower's clock was 0.4 s fast, and the shard's leader was cut off for 1.8 s or more. Of the next 300 commits, up to 133 were dated as much as 459 ms after their acknowledgement, and none was marked as in doubt.
`restore --until` ends before the first commit with a later date, so a restore to a time in between would have left them out and reported success.
A leader whose own clock was an hour fast dated commits 310 ms late when its questions to one other node took 250 ms.

**The cause.** The next leader's reading of the node that was cut off grew too old, and it had only two clocks until its next round. The later of the two dates a commit.
A date was [in doubt](clock-near-until.md) only if the bounds on the time were more than half a second apart.

**The fix.** A date is in doubt if [those bounds](../../../core/model/src/types/wall_time.rs) are more than 150 ms apart, whatever has widened them. Such a commit ends no restore, and a time that it may be on either side of is refused.

**The tests.** `a_restore_believes_no_date_that_a_fast_clock_gave_after_a_leader_was_cut_off` and `nor_one_that_a_leader_with_a_fast_clock_took_from_a_slow_answer` fail without the fix.
`every_date_is_believed_while_one_wrong_clock_is_outvoted_or_two_right_ones_run` guards its cost.

**What was not harmed.** A late date can only make `--since` start earlier. Keys, outcomes and history grow old by the earlier of two clocks.
`a_cut_beside_a_fast_clock_hides_nothing_from_a_feed_and_deletes_no_key_early` shows this for the feed and for keys, with or without the fix. The dates from a clock that was 1.4 s or an hour fast were already in doubt.

**Wrong guesses.** Waiting for the third clock would stop a shard whose third node is down for good. Narrowing what counts as agreement everywhere would also refuse more keys with lifetimes, which need no such thing.

**What remains.** A date that is believed can [still be up to 150 ms late](clock-small-error-until.md). A node whose own clock is wrong knows the time only to within 120 ms and a round trip just before it reads the others again, so a smaller margin would refuse times whenever one leader had a wrong clock.

**The cost.** A restore refuses the times at which a leader read only two clocks, and they were from about 0.1 to 0.5 s apart. It also refuses some or all of the times at which a leader's own clock was wrong, and its round trips took more than about 25 ms.
No request waits longer, and no format changed. Records that were written before the fix keep their marks.
