# A pause ended a dispute in favour of the wrong clock

Two nodes whose memories of the time have differed now believe neither until clocks agree again, although one of them is paused or restarted.

**How it showed.** In `tools/defects/clock_paused_witness.py`, one node is down and another's time counter runs fast. The third was paused for three seconds, or restarted, and all 30 keys were deleted over a minute early.

**The cause.** A pause or a restart [takes away a node's memory](bug-clock-counter-leap.md) of the time. It then took its peer's, which it had just contradicted, and the peer forgot the dispute at the next reading.

**The fix.** A contradiction lasts until clocks agree, and a node that knows of one tells that in place of its memory. After a pause, a node takes only a memory that a leap of its own counter could explain.

**The tests.** `a_dispute_outlasts_a_restart_of_the_node_that_is_right` and `a_node_that_was_paused_takes_only_a_memory_that_the_pause_can_explain`.

**Wrong guesses.** None.

**What remains.** If the counter went wrong while no other node could see it, the first node to come back has no dispute to go by. One that has restarted believes the wrong clock, as `tools/defects/clock_lone_memory.py` shows.
One that was paused believes a clock that stood still for no longer than the pause. And until the next reading, the node whose counter is wrong believes itself.
Believing no memory that a second node does not share would be safe. No lifetime could then be set whenever one of only two nodes had started with a wrong clock.

**The cost.** A memory of zero in the answer to a question about the time now means a contradiction. While only two nodes run, a dispute that a restart used to end lasts until the wrong clock is put right or a third node is back.
