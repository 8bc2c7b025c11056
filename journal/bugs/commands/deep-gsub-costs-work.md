# `gsub` was charged for each match deep in a script

A fix for nested calls of `gsub` made every deep one dearer, and has been undone.

**Who found it.** An independent model's test of the fixes to `TIME` and to Lua.

**How it showed.** A script that escaped 20,000 bytes with `gsub` and a table, from 40 calls deep, was always refused. The last release serves it.

**The cause.** Beneath more than 32 calls of any kind, `d6423512` wrapped the replacements in a Lua function, so every match was charged as work.

**The fix.** `52e926aa` undoes that commit, since a recursive encoder is likelier than a `gsub` that is nested 100 deep.

**The test.** `tools/defects/deep_gsub_costs_work.py` failed before the fix.

**The cost.** [The older bug](nested-gsub-overflows.md) is open again.
