# `TIME` is refused although two clocks are within half a second

This bug is open: while only two clocks answer, `TIME` is sometimes refused although they are a little under half a second apart.

**Who found it.** An independent model's test of the fixes to `TIME` and to Lua.

**How it shows.** One of three clocks is 0.45 s slow, and another node is down. Up to a tenth of the scripts that call `TIME` get `UNAVAILABLE`. With a clock that was 0.2 s slow or 0.4 s fast, all were served.

**The cause.** It came with `6dbdd362`, which [refuses the time while two clocks differ](time-runs-back-beside-slow-clock.md). `Clock::tell_time` asks whether the agreed interval is narrow. That interval is wider than the clocks' distance by a reading's slack, its round trip and a tenth of its age.

**Why it is open.** There was no time for a fix. A wider limit would also let through clocks that are further apart, so the readings would have to be sharper.

**The test.** `tools/defects/time_refused_within_half_second.py` is expected to fail.
