# The documented benchmark of the market did not start

`scripts/bench market` now runs.

**Who found it.** The comparison of this release with `f4bd482c`.

**How it showed.** The command in the page on performance printed the usage, and exited with 2.

**The cause.** The script's own list of workloads lacked `market`.

**The fix.** The list has it.

**The test.** The comparison ran the command twelve times. No test in CI runs the benchmark script.

**Wrong guesses.** None.

**The cost.** None.
