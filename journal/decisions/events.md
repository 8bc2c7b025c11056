# Events: letting the core say what it does

**Conclusion.** The core emits typed events as effects. The log, the console, the simulator's narration and the tests all read the same values.

## The problem

The core may not write a log, and raft-rs's logger is compiled out. A worker logged only that its counts of replicas and leaders had changed.
So after a bad minute no log said which shard had elected whom, in what term, or why a replica had moved. With one slow machine among nine,
nothing anywhere named the machine.

## Options

None of these was timed: the difference is in what they allow.

| | for | against |
|---|---|---|
| `tracing` calls in the core | the least code | A write to standard error can block a worker. Tests and the console would have to parse text. The simulator runs many nodes on one thread, and could not tell whose line it was. |
| The shell compares each worker's report with the last | no change to the core | It sees that a leader left, never why. An election between two reports is missed. |
| **A typed `Event`, emitted as an effect** | The log, the console, the simulator's narration and the tests all read one value. | Each crate's `Effect` gains a variant. |

## Details

- **The rate is limited for each kind, in each worker.** With one shared allowance, a client that makes keys hot could hide an election. What is
  left out is counted, and reported when the ten-second window ends. A turn with no events pays for one comparison.
- **The node's main thread writes the log,** so a slow terminal or pipe stalls no worker.
- **Nothing new is sent for the console.** Each node keeps its last eight events of each kind, and they ride in its answer to `status`. So there is no
  cost while nobody looks, and no collector to fail. The price is that a dead node's events are only in its own log, and that the list is
  ordered by each node's own wall clock.
- **Events name nodes by ID.** The addresses are filled in where the text is made, which is how the simulator prints `m3` for the same event.

The first use was to find why a slow node took 5 s to lose its leaders in the fault harness: the logs showed that exactly half of its
neighbours suspected it ([slow-nodes](slow-nodes.md)).
