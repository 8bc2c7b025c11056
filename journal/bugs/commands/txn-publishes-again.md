# A TXN published one message three times

A script's messages were kept once for each time that its `TXN` was compiled.

**Who found it.** An independent model's test of what commands compute.

**How it showed.** One commit delivered its message once more for each read of a later script.

**The cause.** A `TXN` is compiled from its first clause after each read. The unfinished run's steps were dropped, but its messages were not.

**The fix.** Both are dropped in the same place.

**The test.** `tools/defects/txn_publishes_again.py`, and in the simulator's `scenarios/scripts`, `a_script_publishes_once_however_often_its_txn_is_compiled`.

**Wrong guesses.** None.

**The cost.** None.
