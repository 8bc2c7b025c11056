# A planned transfer left a shard without a leader

When a log was slow, a planned transfer could leave its shard without a leader for some hundreds of milliseconds.

**How it showed.** Under load, 8 of 309 transfers did so. Those runs were not repeated. The two causes below were found by reading, and each was then reproduced by a test.

- A transferee asks for votes only once its own is durable. If that took over 300 ms, the leader had given up and logged more. The request then deposed the leader but could not win, and everyone waited for a timer.
  Such a leader now campaigns at once.
- If the voters' logs were slow, a quick retry began a new term before their votes arrived. An invited candidate and its voters now wait out a full timeout.

A pre-vote by the transferee was the alternative. It would add a round trip to every transfer, and the slow write comes after it.

**The cost.** If a transferee dies in mid-election, its shard waits for an ordinary timeout and not a quick retry.

**The tests** are `a_transferee_that_campaigns_too_late_to_win_costs_only_one_quick_election` and `a_transferee_whose_voters_are_slow_to_write_is_not_undercut_by_them`. Both failed before the fix.

**The first fix caused a third case.** The leader's further entries may not have reached the third replica, so the late transferee can still win. The old leader's campaign then deposed it after 3 ms, and the shard had no leader for 1.07 seconds.
That showed in the nodes' logs when the process test of bulk loads got `UNAVAILABLE` and `UNKNOWN` with no fault, in one run of eight.
A replica that has voted for an invited candidate now ignores pre-votes until that election ends or times out. `a_late_transferee_that_can_still_win_is_not_undercut_by_the_leader_that_gave_it_up` failed before that.
