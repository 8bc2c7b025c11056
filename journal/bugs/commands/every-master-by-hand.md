# A program that asks every master by hand counts each key many times

This bug is open: every master answers a plain redis-py connection, and one that takes the name `all-keys` after its program has fetched a map.

**Who found it.** It was a known limit of the guard.

**How it showed.** Three masters of 100 keys count 300 between them.

**The cause.** Such a connection sends the same bytes as that of a client whose map has one master. That map may name any node, and came over another connection, so the node must answer.

**What was tried.** `6d7ae844` let only the lowest address answer, and was [undone](one-lister-for-all.md). A reply of `ASK` [breaks correct programs](../../decisions/listing-in-cluster-mode.md#two-attempts-to-end-the-exemptions).

**The tests** are `tools/defects/every_master_by_hand.py` and `a_program_that_asks_every_master_by_hand_gets_each_key_once`, which are expected to fail.
