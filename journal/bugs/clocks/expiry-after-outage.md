# Writes were lost with keys whose time had passed in an outage

Just after an outage a leader still went by the time at which it began, so it wrote to keys that it deleted a moment later.

**How it showed.** In `tools/defects/expiry_after_outage.py`, two nodes of three are killed for eight seconds while six hashes have three to live. An `HSET` of each was acknowledged as the nodes came back, and five of the six fields vanished.
Pausing all three nodes lost all six. No clock was wrong. The script fails at `03677db`, and passes at `dffd4bf`.

**The cause.** [Nothing grows old](clock-lone-memory.md) while a node can read no other clock. A majority could commit again up to half a second before the next reading.

**The fix** is the one for [a slow clock](clock-slow-outlives.md). A request that meets a key whose time may have passed waits until the clocks have been read.

**The tests.** The simulator could find neither this nor [the overtaken expiry](overtaken-expiry.md), since its model let a key live until its deletion was logged. It now checks that no write commits on a key that was overdue when the write was sent.
With either fix taken out, 200 random seeds still passed that check. So `no_write_is_lost_with_a_key_whose_time_passed_in_an_outage` and `no_write_is_lost_with_a_key_whose_time_passed_under_a_stuck_intent` script the two faults, and each fails without its fix.

**The cost.** Nothing more.
