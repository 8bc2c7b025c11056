# A request with over 4 MiB of different scripts is never served

A `TXN` or a block that calls more different scripts than a thread keeps compiled gets `OVERLOADED` every time, and this is open.

**Who found it.** An independent model's test of the bounds on scripts.

**How it showed.** A `TXN` of 100 loaded scripts of 60 KB was refused on an idle cluster, with no effect. The previous release committed it.

**The cause.** A request's scripts run from the top in one turn. A turn compiles 256 KiB, and a thread drops its compiled scripts at 4 MiB.

**The fix.** None has been built. Keeping more would loosen the bound on memory, and compiling all in one turn [ended nodes](../load/txn-of-scripts-ends-node.md).

**The test.** `tools/defects/txn_outgrows_compiled_scripts.py`, which is marked `open`.

**Wrong guesses.** None.

**The cost.** Such a request must be split.
