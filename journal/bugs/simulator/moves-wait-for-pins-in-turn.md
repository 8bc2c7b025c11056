# The check of recovery did not allow for two moves that wait for a snapshot in turn

This was a fault of the simulator. Seeds 410000834 and 410002405 of `8e008b2f` failed `Recovers` after 60 seconds, with one shard moving.

**The cause.** A simulated client had left a snapshot open. A leader that is moved for balance waits up to 30 seconds for it, and the planner began the last move only when earlier ones had waited that long. In the second seed, the last move began 29 seconds into the calm, and handed over 30.7 seconds later.
The check gave 30 seconds more if, at its limit, the cluster was healthy and some leader still held a pin. These runs never got them, since their last wait had ended a moment before the limit, and the move was just finishing.

**The fix.** The [check](../../../tools/simulator/src/pin_waits.rs) stops its clock while the cluster lacks only moves, a client has a snapshot open, and one move lacks only the removal of a leader that holds a pin. Each shard can stop it for 30 seconds, and waits that overlap count once. The time so earned counts only while the cluster still lacks only moves. A second reader asked for both of those limits. A pin that holds up no move no longer earns any time.

The test is `each_move_is_excused_for_as_long_as_it_waits_but_only_for_half_a_minute`. Both seeds take the same course on their commit with the new check, and pass.
