# A move that was called off could delete a voter

A leader with an old map could carry out a move that the planner had called off, and the newcomer's node then deleted a voter's data, which lost acknowledged commits if one more disk failed.

**How it showed.** Seed 329200562 of the simulator left a shard waiting for ever for a voter that no longer existed. `tools/defects/called_off_move.py` does the same to real processes,
with kills, restarts and one lost disk. The shard never served again, and `recover` then lost 200 of 200 keys.

**The cause.** A leader ignored its map only if its group had a member of a later generation than that map. Calling a move off brings in no new member, so it left no trace in the group.
The planner forgot the newcomer as soon as one leader reported the old voters. A later leader that still had the map of the move then filled the newcomer and promoted it.

**The fix.** The rule is now that no replica is deleted until its own group has committed that it is not a voter, and can never become one.

- Every change to the members of a target raises its generation, a call-off included.
- A leader [logs that generation](../../../core/replication/src/membership.rs) before it takes any step towards the target. It is part of the committed membership, so it is in every snapshot too. No leader works towards an earlier target.
- The planner [drops a leaving replica](../../../core/model/src/messages/placement/map.rs) only when a leader reports a membership of the present generation that lacks it. A late report has an earlier generation, and proves nothing.
- A damaged replica that is rebuilt on its own node used to be deleted while it still voted, on the planner's judgment that the others were enough. Now the group first commits its removal, and the new replica starts after that.
  If the damaged one works again before then, the planner keeps it.

Only `tallyport recover`, when it founds a group anew, still deletes a voter.

**The tests.** The simulator [checks the rule at every deletion](../../../tools/simulator/src/deletions.rs), and with the old code that check fails seed 329200562 at the deletion itself.
Its scenario `a_move_that_is_called_off_and_then_meets_a_leader_with_an_old_map_deletes_no_voter` builds the whole story.
`no_leader_goes_back_to_an_earlier_target_than_its_group_has_adopted` tests the group's half. `a_leader_with_an_old_map_does_not_carry_out_a_move_that_was_called_off` and
`a_late_report_does_not_drop_a_newcomer_that_its_group_may_yet_promote` test the planner's. All four fail without the fix. Placement's harness no longer excuses the deletion of a damaged voter.

**The wrong guesses.** [The design](../../decisions/placement.md#moves) said that every move brings in a replica of a new generation, which a call-off does not.
A comment knew that a late report could drop the newcomer early, and took that to be harmless because the newcomer had never voted.
Raising the map's generation alone would not do either, since the leader that matters has not seen that map.

**The cost.** Each change of target costs its group one more log entry. A damaged replica's rebuilding starts after a change of voters and one more version of the map, which is about a second later.
Its shard has two voters meanwhile, and needs both, as it did before. The membership has a new field, so the formats on disk and between nodes are now 8 and 12.
