# A leap during a cut hides commits from a restore

A leap of a leader's clocks during a cut could hide its commits from a restore, which now refuses such a time because every doubtful date has a lower bound.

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

## The rest of the fix

The sections above describe the first fix. The claim that a doubtful commit could be bounded only by its shard's previous commit was wrong: its leader knows when it last heard the time.

**The bound.** An anchor whose date is in doubt records the earliest of that date, its own clock and the last time that it heard, or the time that a majority has shown if that is later. With one wrong node, one of those is right.
A participant records none, since it writes its part after the commit.

| where to keep it | why not |
|---|---|
| a field of the record, or an enum in place of its flag | Every stored page of history would change. |
| a new kind of item in a page | Scans, pieces and the answers to them would all have to carry it. |
| a second record, with no keys and a sound date | This was chosen. A transaction may already have several records, the feed shows their latest date, and a participant's date is already a lower bound. |

A backup of format 4 keeps a doubtful date too, so a time after it is accepted, and so is one before its bound. Both used to be refused when the commit was next to the end.
An older backup has no bounds. There a doubtful commit is taken to follow the last sound date on its shard, so it refuses the times back to that. A cursor always works.

**What the test found.** The scenario was given a leap of 5 seconds as well. There the hidden commit's date is sound, and it follows one that is dated 455 ms later. The first fix allowed 150 ms between the hidden date and the time asked for, so it still hid the commit from the first 150 ms after its own date.
The allowance is now between the two dates, which is where disorder arises.

**The tests.** `a_leap_during_a_cut_hides_no_commit_from_a_restore` runs the restore's own rules on the records of simulated nodes, for every millisecond. The rules are in `core/model/src/backup/timeline.rs`, and random timelines check that the times which a refusal names are accepted, and that reading only a few commits again changes no answer.
It has not been run against a cut of real nodes.
