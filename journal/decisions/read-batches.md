# Reads in batches

**Conclusion.** A turn's simple reads share one timestamp, and one message and one confirmation for each shard. A read has a task, a plan and messages of its own only if something unusual happens to it.
That raised `peak`'s ceiling by a fifth or more. The coordinator's side has since been [rebuilt](coordinator-data-path.md).

## The problem

A trade comes with five reads, which are 6.5 reads of a shard. Nearly all are of one small key that is in memory and that nobody is writing. Yet each took the path that a `KEYS` or a read behind a dead coordinator's intent takes:
a call of 888 bytes, a task, an entry in two tables, a plan that pins its keys, and four envelopes, since a follower was asked for each. In a profile of the workers that was about a quarter of their time, besides the sessions.

## The design

The [coordinator](../../core/coordinator/src/coordinator/reads.rs) keeps a turn's reads in one array, the *wave*. Each [leader](../../core/shard/src/txn/read_batch.rs) answers those of them whose keys are settled, through the same overlay that runs any step.
There were three ways to deal with the rest.

| a read that must wait | cost |
|---|---|
| The leader sends it back, and it starts again as an ordinary read. | A round trip more for exactly the reads that set the p99, and for every key that is not in memory. |
| The batch waits for it. | One intent or one load holds up all of a turn's reads. |
| **The leader takes it as an ordinary read at once,** under an ID that follows from the batch's. | The coordinator must be able to make a task whose first pass is already under way. |

That *promotion* turned out to be the only way out that the batches need. A late reply, a wrong ack, a new leader, a revoked user and a new division of the slots each promote the reads concerned, and the task then does what it always did.
So the batches have no resend, no deadline and no second pass of their own.

Each read still takes a permit from its shard's window, since that is a few multiplications, and admission then behaves as before. A read that has to queue is an ordinary call until it is admitted, and then joins a batch.

A worker [publishes its replicas' acks](../../core/node/src/leader_acks.rs) before any effect leaves it, so a coordinator reads those of its own node from a table. That is no lease: a vote cannot leave the node before the table shows its term.

## What each change gained

Three nodes had two cores and one worker each, and ran `peak --async --closed-loop` with 1,536 callers. The rest of the machine was busy, and separate runs differed by a quarter.
So one build had a switch for each change, and the settings took turns, a second at a time, within one run. The build had thin link-time optimisation and no profile.

| | thousands of trades in each of seven seconds | median |
|---|---|--:|
| before | 15, 12, 11, 12, 12, 10, 13 | 12,389 |
| only the table of acks | 13, 13, 14, 12, 12, 17, 16 | 13,441 |
| only batches | 16, 13, 15, 13, 14, 14, 15 | 14,349 |
| batches, which reads that have queued join too | 17, 14, 17, 17, 14, 15, 16 | 16,829 |
| all three | 16, 14, 14, 15, 14, 11, 16 | 14,994 |

## Writing RESP straight from the reply

**This was tried later (`ead9ab88`), saved 0.9% of a trade's instructions, and was reverted.** The bar was 2%.

Callgrind counted `trades 6000 500`, as in [core-instructions](core-instructions.md), but in the `quick` profile. That inlines less, so a trade takes 424,000 instructions where a release build took 270,000.
These are the inclusive counts before the trial (`ed093c22`), for a trade and its five reads.

| from a batch's reply to the output buffer | instructions | share |
|---|--:|--:|
| decoding the reply, which allocates and copies each long value | 3,200 | 0.8% |
| the coordinator: permits, counters and a vector of outputs for each read | 7,900 | 1.9% |
| the connection and the session, apart from the next row, and with the trade's own reply | 10,700 | 2.5% |
| writing the outputs as RESP | 16,400 | 3.9% |

There is no tree of replies to remove. The outputs are moved from an `Answer` through a `Response` to an `Outcome`, without a copy of their values, and are then written into the buffer.
Of the last row, 14,100 go to the 80 or so strings of one `HGETALL`, which any path must write. This profile makes three calls to extend the buffer for each string, so it probably overstates that.

In the trial, a read of one step, such as `GET`, `HGET` or `HGETALL`, went to its session as a bare output, with no vector and none of those three wrappers. `MGET` still gathered its shards' outputs in a vector.
Every plain `ASYNC` read then skipped the session's general resumption. The check of the clients' memory and the writing of RESP were shared with the ordinary path.

| run | instructions before | with the trial | gain | µs before | µs with the trial |
|---|--:|--:|--:|--:|--:|
| 1 | 424,594 | 420,573 | 0.9% | 149 | 153 |
| 2 | 424,430 | 420,678 | 0.9% | 190 | 183 |
| 3 | 424,483 | 420,572 | 0.9% | 175 | 184 |

The counts ran side by side. The times are from separate runs of `trades 6000 2000`, taken in turn at a load average of about 40 on 32 cores, and their noise hides any difference.

The trial added 125 lines and a second kind of answer, which the server, the simulator and the tests would all have had to learn. Only the core and its benchmark were adapted, and no test was run on it.
Reads without `ASYNC` took the ordinary path in the session, and the benchmark has no `HGET`. Values were not borrowed from the message, but saving the whole of decoding too would bring the gain only to about 1.7%.

## What went wrong

- A batch all of whose members wait gets no reply, and its wave stayed for two seconds. The sweep over those showed in a profile, at 0.4%.
- A wave whose reply had been handed to tasks was dropped before its late ack came, so those reads waited for a round. Running every story about reads a second time, with batches, found that.

## Planted bugs

Each of the eleven rules of the batches that `scripts/mutants.d/reads.toml` takes out fails a story. The simulator notices fewer.

| rule taken out | seeds of 60 that fail |
|---|--:|
| a batch meets intents | 43 |
| it answers for no key that may soon expire | 7 |
| nor for one with a later commit | 3 |
| nor for a write that is not yet logged | 2 |
| it waits for its round | 2 |
| it waits for its ack | 2 |
| it waits for the read-timestamp bound | 1 |
| it raises the clock | 0 |
| a `Prepared` that it passes reports a later clock | 0 |
| a worker notices that the table of acks has changed | 0 |

## What is left

**Only the ceiling was timed,** in that one run, with `ASYNC` clients and one worker on each node. The rate within budget was not. The table of acks should matter more where a node has several workers, and its gain here is within the noise.

The workers' profile is flat again, and mostly waits for memory. The kernel has 16% of it, copying 8%, finding keys 5% and the allocator 3%. The batches' own code has 2%, and the tables that are keyed by ticket about as much.

These were not built.

- **One message and one round for all of a worker's shards.** A worker leads about two shards, so by arithmetic that saves 1 or 2% of a trade, and it would tie their waits together. It matters more once shards have split.
- **Borrowing a long value from the message that brought it.** It is still copied once more than it need be.
- **Spreading connections by their load.** A new connection goes to the worker that has fewest, and stays there.
