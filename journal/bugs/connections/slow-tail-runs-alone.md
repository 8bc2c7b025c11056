# A tail that arrives slowly runs command by command

This bug is open: the hold on a Lettuce connection's first write ends after a second, even while a command is arriving.

**Who found it.** An independent model's test of [that hold](lettuce-replays-long-tail.md).

**How it showed.** In `tools/defects/slow_tail_runs_alone.py`, a block with a value of 200 KB on a link of 1 Mbit/s was reset once, and paid twice. `f4bd482c` fails too.

**The cause.** The second is counted from the write, whatever follows it.

**The failed attempt.** `a3d9c7ed` left out the time that commands take to arrive. The script held, but [writes then landed late](held-write-lands-late.md) with no fault at all, so that was undone.
[A pipeline on a slow link sends the same bytes](../../decisions/block-tails.md#why-the-hold-stays).

**The tests** are the script and `expected_failure_a_tail_is_refused_however_long_its_commands_take_to_arrive`.
