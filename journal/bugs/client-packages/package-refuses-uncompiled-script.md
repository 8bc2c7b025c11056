# The packages took an error of the compiler for final

During an upgrade, a resend reached a node that would not compile its script, and the packages reported a failure although an older node then committed the first copy.

**Who found it.** An independent model's test of the clients.

**How it showed.** A script had the escape `\xff`. The Python package raised "Error compiling script", and a frozen node of `f4bd482c` then woke and paid.

**The cause.** That error leaves an ID unused, and two releases can differ on it. No package counted it among the errors that concern one copy.

**The fix.** After a copy that may have run, all four give up with `Unsettled` on it.

**The test.** `nor_is_a_script_that_one_node_cannot_compile_or_finish` in the Rust package, and `tools/defects/package_refuses_uncompiled_script.py`, which needs the last release.

**Wrong guesses.** None.

**The cost.** None.
