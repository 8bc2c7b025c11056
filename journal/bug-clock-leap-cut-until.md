# A leap during a cut hides commits from a restore

This bug is open: if a node's clocks leap while a cut divides the cluster and both sides commit, a restore to a time in the cut can leave out commits from that node's side.

**How it shows.** In the simulator, six nodes are cut in two, and both clocks of one leader leap by a second. Its shard commits, and half a second later so does a shard on the other side.
The second commit comes first in the feed, and its date is believed. It is 511 ms after the first was acknowledged. A restore to any time between the two therefore has neither, and reports success. The state is still consistent.
The expected failure is `expected_failure_a_leap_during_a_cut_hides_no_commit_from_a_restore`, and `a_cut_between_right_clocks_hides_no_commit_from_a_restore` is its control.

**The cause.** No date is wrong, so [doubting dates](bug-clock-leap-until.md) does not help. The order is wrong. The hybrid clocks of one side follow the leap, and those of the other cannot until the cut ends.
A restore ends before the first commit with a later date, in that order. So it can miss its time by the length of the leap or of the cut, whichever is less.
It takes two shards whose majorities are apart, so three nodes are safe. Without a cut, eight leaps of 0.9 s in each of four runs on nine real nodes put no commit out of order by more than 20 ms.

**What is left to try.** No fix has been attempted. No prefix of the feed is right for such a time, so it must be refused. A restore could refuse if a commit after its end has a believed date that is well before its time.
It would first have to join each transaction's parts across segments, since a participant's date is early by design, and the times that a refusal names would have to follow the same rule.
That rule would also refuse times in a partial backup that lacks an anchor, and most times in an old backup that one slow clock helped to date. It would still miss a commit whose own date is in doubt.

**What avoids it.** After a cut, look in `tallyport changes` for lines whose times are well before those of the lines above them. If there are any, restore to a time before the cut or after it.
