# A write that the network holds back lands late

This bug is open: a write without an ID that is held up between its client and the node can replace a newer value long afterwards.

**How it shows.** A relay holds a `SET` for ten seconds, while its client gives up and writes a newer value through another node. `tools/defects/late_on_the_wire.py` is its test, and is expected to fail.

**The cause.** A node [refuses what has waited while it stood still](late-write.md), but it cannot see a wait that came before its own socket.

**What can be done.** No node can prevent this. The bytes carry no time, and are the same as those of a write that has just been sent, which must be served. A write with an ID can be fenced with `OUTCOME`.
