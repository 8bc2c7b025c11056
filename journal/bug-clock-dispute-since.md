# History that begins while two clocks differ cannot be read by time

This bug is open: if history is turned on while only two nodes run and one's clock is fast, `--since` gets `TOOOLD` until the time that this clock showed.

**How it shows.** In `tools/defects/clock_dispute_since.py`, the clock is a year fast. With every node back and every clock right, `changes --since` refuses a start after that. The script is expected to fail.

**The cause.** [Neither of two clocks is believed](bug-clock-lone-memory.md), so the later one dates the beginning of history. Only setting the period again lowers that date.

**What can be done.** No fix has been tried. A leader could lower the date whenever clocks agree on an earlier time. Until then, set the period again once the clock is right.
