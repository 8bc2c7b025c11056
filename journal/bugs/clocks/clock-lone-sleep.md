# An only voter that slept while it was cut off hid a commit from `--since`

A shard's only voter that could read no other clock dated its commits from before its suspension, and those dates are no longer believed.

**How it showed.** In `tools/defects/clock_lone_sleep.py`, a cluster of one gains a member that dies at once. The first node is suspended for six seconds with all of its clocks stopped, and then commits a trade.
`changes --since` left that trade out, with no error. For the first two seconds after the suspension, a backup believed such a date too, so `restore --until` could take in a later commit.

**The cause.** After a second with no reading, a leader [gave up waiting](clock-sleep-unseen.md) and committed, and nothing recorded that it had.

**The fix.** Such a commit is treated like one that [a single clock has dated](clock-lone-dates.md). Its date is marked as in doubt, and a start by time gets `TOOOLD` unless it is after clocks next agree. Readings from before the commit do not count for that.
Only a shard's only voter now gives up. Any other leader has a follower, whose clock it can read. A pause counts for at most a quarter of the second.

**The tests.** `a_start_by_time_misses_no_commit_of_an_only_voter_that_slept_while_it_was_cut_off` and `a_backup_does_not_believe_the_date_of_an_only_voter_that_may_have_slept` fail without the fix.
`no_pause_or_partition_costs_a_start_by_time_while_one_clock_is_fast` guards its cost.

**Wrong guesses.** If every leader could still give up, then with one clock a little fast, any pause of a second would refuse every earlier start by time.

**The cost.** The node cannot tell whether it has slept. So if an only voter commits after a second in which no other node has answered, `--since` is refused until one does or the others are removed, and then for all earlier times. Cursors and the oldest start still work.
Another leader that has a doubt, and loses all of its witnesses at once, waits about two seconds and not one. No format changed.
