# The worker: what is pure, and what a turn costs

**Conclusion.** All of a node's logic, including draining and the sharing of the map between threads, is in the pure `Worker`. The server and the simulator therefore run the same node.

**The problem.** The server and the simulator must run the same node, or the simulator proves little. Whatever the server decides for
itself is untested by seeds. A worker is also the hot path: every request and every message passes through one.

No alternative below was built; they were argued. The only numbers are the simulator's.

## Where the line is

Sharing the map between threads, gathering reports, starting and dropping replicas, and draining on SIGTERM could all have been the
server's, with a shared pointer and a lock. They are the worker's instead, and threads exchange opaque *notes* that a driver only carries.
That costs a channel hop on paths that run a few times a second. It paid at once: the first simulator run found a worker that spun while
draining (4 of the first 112 seeds; see [bugs.md](../bugs/simulator/first-seeds.md)), which on a real node would only have been a warm core during a restart.

## A turn

1. Timers, and each touched group's Raft input.
2. The worker's parts talk to each other until they are quiet: a transaction whose coordinator and shard share a thread makes no hop.
   At most 8 passes, so that no exchange can starve the inputs.
3. At most one log entry and one confirmation round for each touched group.

A replica is visited only if it had input or its alarm is due. An alarm is moved only when the deadline comes *nearer*: under load a
deadline recedes on every turn, and one early wake-up costs less than an update of the alarm set each time.

A cache miss is first offered to a closure that may answer without I/O. The alternative, an effect like any other, would have split a
turn in two or cost a whole turn for every miss that the engine has in memory.

## Smaller choices

- **A new leader holds messages** (1,024) from winning until its ledger is loaded. Turning them away would send coordinators looking for
  a leader that they had already found.
- **A shard's message to a follower is forwarded once.** A coordinator tries again at once, but a shard only after 200 ms, holding keys.
- **Rows that do not decode stop the node; they do not rebuild the replica.** They passed their checksums, so every replica holds the
  same bytes, and rebuilding one after another would destroy them all.
- **A draining node goes on serving,** and answers all that it has read before it exits, so that it leaves no intents for others to settle a second later. It once refused new requests instead: see [pipelines.md](pipelines.md#one-callers-trouble).
