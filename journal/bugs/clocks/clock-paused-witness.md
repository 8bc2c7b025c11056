# A pause ended a dispute in favour of the wrong clock

Two nodes whose memories of the time have differed now believe neither until clocks agree again, although one of them is paused or restarted.

**How it showed.** In `tools/defects/clock_paused_witness.py`, one node is down and another's time counter runs fast. The third was paused for three seconds, or restarted, and all 30 keys were deleted over a minute early.

**The cause.** A pause or a restart [takes away a node's memory](clock-counter-leap.md) of the time. It then took its peer's, which it had just contradicted, and the peer forgot the dispute at the next reading.

**The fix.** A contradiction lasts until clocks agree, and a node that knows of one tells that in place of its memory. After a pause, a node takes only a memory that a leap of its own counter could explain.

**The test.** `two_clocks_that_differ_leave_the_time_open_between_them`.

**A wrong guess.** That guarding the memory would do. If the counter went wrong while no other node could see it, the first node to come back had no dispute to go by. So the memory and this guard were [removed](clock-lone-memory.md).

**The cost.** While only two nodes run, a dispute that a restart used to end lasts until the wrong clock is put right or a third node is back.
