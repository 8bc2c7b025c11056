# A write that the network holds back lands late

This bug is open: a write without an ID that is held up between its client and the node can replace a newer value long afterwards.

**How it shows.** A relay holds a `SET` for ten seconds, while its client gives up and writes a newer value through another node. `tools/defects/late_on_the_wire.py` is its test, and is expected to fail.

**The cause.** A node [refuses what has waited while it stood still](late-write.md), but it cannot see a wait that came before its own socket.

**Why no fix is possible.** In one run, a client sends `SET owner ann`, the network holds it, `SET owner bob` is acknowledged, and the first write arrives. In another, `SET owner ann` is sent after that acknowledgement, and arrives at once, at the same moment.
The bytes carry no time, so every node sees the same in both runs. In the second the shard has its majority and must serve the write, so it serves it in the first. A write with an ID can be fenced with `OUTCOME`.

A machine that is suspended with its clocks stopped sees its own sockets in the same way when it resumes. Its peers could tell it later, but nothing uses that.
