# A leap of both of a leader's clocks hides commits from a restore

This bug is open: if a leader's wall clock and monotonic clock leap ahead together by up to two seconds, a restore believes the late dates that it gives until it next reads another clock.

**How it shows.** In the simulator, a leap of 400 ms dated commits 399 ms after their acknowledgement. One of a second did so by a second for the writes that were on their way. None was marked as in doubt.
One such commit ends a restore to any time before its date, so all that was acknowledged from the leap until that time is left out. The state is still consistent.
The expected failure is `expected_failure_a_restore_believes_no_date_from_two_clocks_that_have_just_leapt`.

**The cause.** Readings of other clocks are [carried forward by the clocks that leapt](bug-clock-small-leap.md). To the node it looks just like a pause, after which the same dates are right. A [step of the wall clock alone](bug-clock-step-until.md) can be seen, and is fixed.

**The attempt, which was undone.** Each message carries its sender's wall clock, so a worker believed a date only if it had heard a time within 150 ms of it. That marked the late dates after both leaps, and the other scenarios of wrong clocks passed.
But with every clock right, a pause of 300 ms put up to 14 of 50 commits in doubt, and a delay of 160 ms put up to 16. A restore would so refuse times around the stalls of an overloaded leader, which is when one is most wanted.
By the same rule it would doubt the commits of a worker that has lately heard from no other node, such as expiries on a shard's only voter. That was not measured, and nor was the attempt on real nodes.

**What is left to try.** That rule, counting the readings of other clocks as heard too, and measured under overload. Or a restore could disbelieve a date that is followed by much earlier ones. It would first have to join each transaction's parts across segments, since a participant's date is early by design.

**What avoids it.** Look in `tallyport changes` for a line whose time is well after that of the lines which follow it, and do not choose a time just before that one.
