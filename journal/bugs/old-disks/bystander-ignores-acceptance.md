# A node that was not refused at first ignores `--accept-partial-transactions`

This bug is open, and the last release does not have it.

**Who found it.** An independent model's attempt to break [the storing of heard counts](relay-forgets-in-power-cut.md).

**How it showed.** After a refused start, every node was given the flag. The replica that had been down then refused, and three of four shards waited.

**The cause.** The flag counts only on a node that was held back at its last start. This one was not, and had stored the lost counts during that start.

**What was tried.** Commit `d2b63e3d` let the flag count also if the last start had left a replica waiting, and the evidence showed that the files were as that start left them. That cured this bug, but [let torn transactions through after a start that was killed](killed-start-accepts.md), and was undone. The node's message says to delete `ACCEPTED`, which has not been tried.

**The test.** `tools/defects/bystander_ignores_acceptance.py` is expected to fail.

**Wrong guesses.** That a start which had the flag always leaves `ACCEPTED` behind.

**The cost.** None.
