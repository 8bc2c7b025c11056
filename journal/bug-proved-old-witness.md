# A disk that was proved old still vouches for another

This bug is open: a node that a leader has proved old answers as if it had merely rebooted, so a second old disk that has also rebooted takes part on its word.

**How it shows.** In `tools/defects/proved_old_witness.py`, B and C acknowledge 200 keys while A is down. B goes back to a copy and reboots, and C proves it old. C then goes back and reboots too, and A returns. A read misses all 200 keys.

**The cause.** Only the machine's own finding makes a replica [call itself rolled back](bug-known-rollbacks.md). A leader's or the planner's does not.

**Why it stays.** Every disk and message in the last step is the same as when C has only rebooted. That is one old disk of three, from which the cluster must recover with no operator step, and
`a_replica_that_is_proved_old_still_answers_one_that_has_rebooted` demands it. Marking the replica as rolled back when it is proved old was tried, and fails that test.
It could also make a power cut with one old disk end in a wait, whenever the proof came before some shard's questions. Nor would it help if C went back before it had proved anything.
