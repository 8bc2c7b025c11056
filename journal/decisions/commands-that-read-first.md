# Commands that read before they write

**Conclusion.** A command such as `RENAME` reads a snapshot, works out its writes, and commits only if what it read is unchanged. That adds nothing to the commit protocol.
The price is that such a command would starve on a key that is written all the time, so after a conflict it [waits in a fair queue](where-scripts-run.md#the-fair-queue).

**Problem.** A step acts on one key, but what `RENAME` writes on one shard depends on what it finds on another. It must
work inside `MULTI` too, after the block's own writes, and under an ID. The rejected options were argued, not built.

| option | why not |
|---|---|
| Lock the source, then compute and write | Never starves, but adds a phase to the commit protocol and holds keys across it, all for commands that a trade does not use. |
| Read, compute, commit with watches, and run the block's earlier steps in the session | The first plan. The session would need the shard's evaluator, and whole hashes to run it on. |
| **The same, but the shard rehearses** | Chosen. A read may carry writes, which its later steps see and which are then forgotten. Snapshots already ran on drafts, so this took a few lines. |

A command stays a plain function from arguments to steps. If it asks for something unknown, it is stopped, and run again
with the answer. The time and random seeds are asked for in the same way, so other commands never read a clock.

- A failed internal watch is `Outdated`, the one failure that is never stored under the ID.
- An error found by reading, such as a missing source, is sent on as a step that will fail. The shards then make it final
  as they do any other, and a resent block whose first copy removed the source still gets its first reply.
- All of a command's requests share the first one's deadline.

A key that is written more often than once a round trip is never unchanged, so the command needs many tries, and delays that key's writers.
That is why everything on a single key, `SET NX`, `APPEND` and `SPOP` included, is a step that the shard runs.

## Evidence

371 of the 408 tests in eight units of Redis 7.0.15's suite pass on three nodes; the rest are skipped, each for a stated reason.
In 6,648 random commands and blocks sent to both servers, 15 replies differed as the reference says they do, and none otherwise.

The simulator renames keys in this way under faults. With the internal watch taken out, 144 of at most 500 seeds failed, and with
`Outdated` stored under the ID, 61.
