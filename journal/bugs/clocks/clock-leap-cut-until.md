# A leap during a cut hides commits from a restore

This bug is partly fixed: a restore now refuses a time before which a leap during a cut has hidden a commit, but it cannot see one whose own date is in doubt, as just after the leap.

**How it shows.** In the simulator, six nodes are cut in two, and both clocks of one leader leap by a second. Its shard commits, and half a second later so does a shard on the other side.
The second commit comes first in the feed, and its date is believed. It is 511 ms after the first was acknowledged. A restore to any time between the two therefore has neither, and reports success. The state is still consistent.
The expected failure is `expected_failure_a_leap_during_a_cut_hides_no_commit_from_a_restore`, and `a_cut_between_right_clocks_hides_no_commit_from_a_restore` is its control.

**The cause.** No believed date is wrong, so [doubting dates](clock-leap-until.md) does not help. The order is wrong. The hybrid clocks of one side follow the leap, and those of the other cannot until the cut ends.
A restore ends before the first commit with a later date, in that order. So it can miss its time by the length of the leap or of the cut, whichever is less.
It takes two shards whose majorities are apart, so three nodes are safe. Without a cut, eight leaps of 0.9 s in each of four runs on nine real nodes put no commit out of order by more than 20 ms.

**The fix.** No prefix of the feed is right for such a time, so a restore refuses it if a commit after its end has a believed date more than 150 ms before it.
A commit's date is the latest believed one among its parts, in whatever segments they are, and a date of zero is none. The times that a refusal names follow the same rule.

**The tests.** `a_time_is_refused_if_an_earlier_commit_is_ordered_after_a_later_one` fails without it. `the_early_date_of_a_participant_refuses_no_time` is its control.
`commits_that_a_leap_has_put_out_of_order_are_rightly_dated_a_second_later` shows that nodes give the dates on which it rests. It has not been run against a cut of real nodes.

**The cost.** No format changed, and a restore without `--until` is as it was. One with it may read some segments again. With right clocks, under load through a pause, a kill and an outage, it refused none of 183 times.
A commit that is dated too early refuses the times from 150 ms after that date until its true time. That can be a slow clock's commit in an old backup, or a participant's whose anchor is in doubt or left out of a partial backup.
The search for times to name covers 200,000 parts on each side, so after a long cut a named time may be refused in its turn.

**What is still open.** A backup keeps no date for a commit that was in doubt. If only such commits are hidden, the restore still reports success. In the simulator, with leaps of 1 and 5 seconds, that was so for one commit half a second after a leap, and for none from a second on.
The expected failure is that case. By its record, such a commit could as well have come after the time, behind a pause. To refuse wherever one may be hidden would refuse every time back to its shard's previous commit, after any pause and with right clocks.
Estimating its date from its timestamp and its shard's next believed commit has not been tried. That would fail where there is no next commit, as in this scenario.

**What avoids it.** After a cut, if a node's clocks may have leapt in it, restore to a time before the cut or after it.
