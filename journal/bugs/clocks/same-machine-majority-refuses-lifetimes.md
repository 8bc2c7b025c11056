# A majority on one machine refused keys with lifetimes

This bug is open, and is the cost of [one vote for each machine](one-clock-two-nodes.md): while only one machine of several runs, nothing confirms its clock.

**Who found it.** An independent model's test of that fix.

**How it showed.** In `tools/defects/same_machine_majority_refuses_lifetimes.py`, two nodes share a host, and the third dies. All clocks are right. Yet commands that set or tell a lifetime get `UNAVAILABLE`, and so do any use of an overdue key, and then `DBSIZE` and `SCAN`. `f4bd482c` served them.

**The cause.** The two nodes cannot tell this run from one in which their machine's clocks have leapt a day, where serving would delete keys early.

**No fix is known** that keeps both promises, so the right answer was put first. The refusals end when a node on any other machine answers.

**The test** is the script, which is expected to fail.
