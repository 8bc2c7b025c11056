# One wrong clock deleted live keys

A fast leader expired keys early and a slow node gave them too short a life, and both now go by a majority of clocks.

**How it showed.** In `tools/defects/clock_expiry.py`, keys have an hour to live while one clock is wrong by a year. With a fast clock, 8 of 18 were deleted.

**The cause.** The node that took a command made its time absolute by its own clock, and the key's leader judged it by its own.

**The fix.** A lifetime counts from the latest that the time can be, and ends by the earliest. A node that cannot tell the time refuses the command, and leaves a block's ID unused.

**The test.** `a_key_expires_on_time_although_its_leader_has_a_wrong_clock`, `two_nodes_that_start_with_different_clocks_serve_and_delete_nothing`, and a conversation in `read_modify_writes.txt`.

The wrong guesses and the cost are those of [the rule for wall clocks](clock-retention.md).
