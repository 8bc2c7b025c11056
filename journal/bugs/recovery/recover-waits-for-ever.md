# `recover` waited for ever for a source that would never lead

`tallyport recover` waited without end if its source had stopped as old, was found damaged or had rebooted, and running it again did not always help.

**How it showed.** It was found by reading, and then shown by the tests below. The command said once that it was "waiting for 5 rebuilt groups to elect their leaders", and never anything more.

**The causes.**

- A replica that a leader had proved old was still chosen as a source, but refused to be forced. The same replica would have obeyed after a restart.
- A source that rebooted after it had obeyed was a sole voter without evidence, and waited for an operator. A second run saw the first one's instruction, and waited too.
- Nothing bounded the last wait. The one before it took 30 seconds to notice that the planner had overtaken the plan.

**The fix.** A replica that has stopped as old is [forced](../../../core/replication/src/group/forced_reconfiguration.rs) like any other, since the operator has accepted what it lacks. The [run](../../../core/placement/src/quorum_recovery.rs) ends with an error
as soon as a source is damaged or runs under [other evidence](old-map-rebuilds-again.md), and after 30 seconds without a leader for any other reason. The next run then rebuilds those groups afresh. A plan that can no longer be applied is refused at once.
Nor does a run count on a leader whose majority needs a follower that has just rebooted. It used to find nothing to rebuild, a moment before that shard stopped.

**The tests.** `a_survivor_that_has_stopped_as_old_can_be_forced`, `a_recovery_whose_groups_elect_no_leader_ends_and_says_so`, `a_source_that_has_rebooted_since_the_listing_stops_the_recovery`,
`a_plan_that_the_planner_has_overtaken_is_refused_at_once`, `a_leader_is_not_counted_on_if_it_needs_a_follower_that_cannot_verify_its_disk`, and the simulator's scenario `a_recovery_whose_source_reboots_can_be_run_again`.

**Wrong guesses.** Passing over a replica that has stopped as old would start its shard empty.

**The cost.** A rebuilt group that needs over 30 seconds to elect its leader ends the command, which must be run again to see it finish.
