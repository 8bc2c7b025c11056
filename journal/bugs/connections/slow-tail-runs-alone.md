# A tail that arrived slowly ran command by command

The hold on a Lettuce connection's first write ended after a second, even while a command was arriving.

**Who found it.** An independent model's test of [that hold](lettuce-replays-long-tail.md).

**How it showed.** In `tools/defects/slow_tail_runs_alone.py`, a block with a value of 200 KB on a link of 1 Mbit/s was paid twice.

**The cause.** The second was counted from the write, whatever followed it.

**The fix.** The time that a command takes to arrive does not count.

**The cost.** A load on a slow link can be held until 10,000 commands or 12 MiB have come.

**The test** is the script, and `a_tail_is_refused_however_long_its_commands_take_to_arrive`.
