# Bounding what Luau cannot interrupt

**Conclusion.** A script is compiled on a stack that fits its source, within a budget for each turn, and a run that holds long strings is timed at each instruction.

**The problem.** Luau interrupts a run only at loops and calls, and its compiler never. One request could end a node by [depth](../bugs/commands/deep-script-overflows-stack.md), by [operators](../bugs/load/long-operators-end-nodes.md) or by [compiling](../bugs/load/txn-of-scripts-ends-node.md).
Only the chosen options were built. The others were judged from the code.

| problem | option | verdict |
|---|---|---|
| depth | Bound it with a scan of the tokens. | A scan that differs from Luau's parser anywhere leaves a crash. |
| | Give workers large stacks. | Every other thread that compiles would need one too, and touched pages would stay. |
| | Map a stack in proportion to the source. | Chosen. It refuses nothing. |
| operators | Charge the source's length times the longest string beforehand. | It refuses an ordinary large script with a large argument. |
| | Step through every run. | Every loop would pay for it. |
| | Step once the source's operators times the longest string pass 512 KiB. | Chosen. Forty loops of 30,000 turns with an argument of 70 KB took 0.35 to 0.40 s, and 0.34 s before. The script that took 10 s is refused in 0.1 s. |
| compiling | Count it as the run's work. | Whether a script is too long would depend on the cache, and that verdict is final under an ID. |
| | Limit each request's text. | It misses pipelines, crowds, and scripts named by their SHA. It is kept for a `TXN`, which is compiled again from the top after each wait. |
| | Give each turn a budget. | Chosen. With 8,000 calls of forty scripts that take 80 ms each, the longest stall was 0.2 s. |

**Not sending a script to a second leader** was considered too. A coordinator cannot tell a leader that its request has ended from one that has merely died, so every failover would leave scripts with `UNKNOWN`. The work is bounded instead.

## Many runs in one turn

Bounding one run left [a block of thousands](../bugs/load/block-of-slow-scripts-ends-nodes.md) unbounded. Only the last option was built.

| option | verdict |
|---|---|
| Charge a run's time as work. | Being out of work is final under an ID, and must not depend on the machine. |
| Give each request one deadline. | It misses pipelines and crowds, and counts the time of the block's other commands. |
| Add up the time that work does not account for, by request and by turn. | Chosen. The longest stall was 0.05 s for a block of 9,999 slow scripts, and 0.08 s for a pipeline of 2,000. |

## Long replies

A fixed limit [jammed a rate limiter](../bugs/client-packages/limiter-jams-after-lull.md) for ever at about 2,500 lapsed permits. Only the last option was built, and it was taken out again. The limit is still fixed.

| option | verdict |
|---|---|
| Make `struct.unpack` cheaper. | It would move the jam to about 7,000. |
| Raise the limit for all scripts. | Every endless loop would hold a thread for longer. |
| Pause a run between turns. | Each slice would have to check its reads again, and the listing alone takes longer than a slice. Callers that took turns would all run out of time. |
| Give work in proportion to the longest reply. | Failed, in `0d7ad111`. It looked safe, since it depends only on the data. But [the fixed limit does other jobs](../bugs/commands/extra-work-breaks-bounds.md): it bounds buffers, and it makes a leader and a session agree on what is too much. |

## What one request can wait

The promise was once that an endless script delays no other request by over 10 ms. Commit `9eb1e96c` made that the p99, without saying why. The first wording cannot be kept.
A command that a script calls is not interrupted, and takes as long as it would alone, which for a large range is tens of milliseconds. Nor is compiling, and a request can meet a run on each node that it passes through.
The [known bugs](../../docs/known-bugs.md#speed) give those times.
