# Quick loops

A redesign by many hands needs a measure that a busy machine cannot disturb, builds that take minutes, and checks that survive moving code.

## Counting a trade

`scripts/trade-cost` runs the core's `trades` benchmark under Callgrind, with a simulated instruction cache of 32 KB, and `make test` holds both counts to a budget.
At `b6749427`, in the profile `timing`, a trade took 289,800 instructions and 9,620 misses. The release profile gives 277,000 and 9,500, so the two differ by about 4%.

The benchmark must warm up for three simulated seconds, which is 90,000 trades, before records are collected at a steady rate. So Callgrind starts with its instrumentation off, and the benchmark turns it on.
The machines here have no hardware counters, so `perf stat` was no option.

## Builds

| profile | what it is | a build of the server |
|---|---|---|
| `release` | whole-program optimisation in one unit | 10.5 minutes from nothing, most of it on one core |
| `timing` | thin link-time optimisation, in 16 units | 2 minutes, and 1.5 after an edit to the model, on 32 busy cores |

Cargo's own unification of features is not stable yet. `tools/features` does the same by hand. Before it, about 30 libraries had other features under `-p CRATE` than under `--workspace`, among them `syn`, on which all derived code depends.
Only tests and the simulator depend on it, so the core's own dependencies are as they were.

## Mutants

A mutant named a file, and a text that had to be unique in it. Each now has a mark above its rule, so moving the code, or writing the same phrase elsewhere, breaks nothing.
Of 615 edits, 83 need no text at all: they drop a statement, or force a condition. The rest still quote the expression that they change, so rewriting the rule itself does fail the check. That is kept on purpose, since the mutant must then be thought about again.

A macro in the code that chooses between the rule and its mutant would have needed no text anywhere. It was not built, since it would have put 600 wrong programs into the source.
