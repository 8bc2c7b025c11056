# The Lua interpreter

**Conclusion.** Scripts run on Luau, with a meter that charges for loops, calls, allocation and library work, and a CPU clock behind that.

**Problem.** A script runs on a worker's thread, so it must be stopped within 10 ms whatever it does. It must also behave as Redis's Lua 5.1 does, and run the same way each time in the simulator.

All three options were built, and timed on a busy machine.

| option | a script of five calls | endless scripts | verdict |
|---|--:|---|---|
| Luau, stopped after 20,000 interrupts | | A bare loop took 0.3 ms. Joining 1 MB strings took 12 s, and a plain `find` 4.7 s. | An interrupt is no measure of work. |
| A Lua 5.1 of our own, in commit `5aa25226` | 2.8 µs | All 42 stopped within 5.4 ms, by count alone. | Fastest, and needs no unwinding. But it is about 4,400 lines to maintain. |
| Luau with a meter | 7.3 µs | Most stopped in 0.3 to 6 ms by count. All stopped within 7.5 ms with the clock. | Chosen. |

**Why a clock too.** Some of Luau's instructions do unbounded work with no hook. By count alone, arithmetic on a huge numeric string ran for 1.1 s.
The clock need not be repeatable, since [only a script's effects are stored](where-scripts-run.md).

**What it costs.** Luau raises errors by unwinding, so the build has `panic = "unwind"`. A hook aborts on any panic, so a broken invariant still stops the whole node.
A stretch of operators with no loop or call in it cannot be interrupted, and neither can the compiler.
