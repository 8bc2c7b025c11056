# Reads in batches

**Conclusion.** A turn's simple reads share one timestamp, and one message and one confirmation for each shard. A read has a task, a plan and messages of its own only if something unusual happens to it.
That raised `peak`'s ceiling by a fifth or more.

## The problem

A trade comes with five reads, which are 6.5 reads of a shard. Nearly all are of one small key that is in memory and that nobody is writing. Yet each took the path that a `KEYS` or a read behind a dead coordinator's intent takes:
a call of 888 bytes, a task, an entry in two tables, a plan that pins its keys, and four envelopes, since a follower was asked for each. In a profile of the workers that was about a quarter of their time, besides the sessions.

## The design

The [coordinator](../../core/coordinator/src/coordinator/read_batches.rs) keeps a turn's reads in one array, the *wave*. Each [leader](../../core/shard/src/txn/read_batch.rs) answers those of them whose keys are settled, through the same overlay that runs any step.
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
- **Writing RESP straight from a batch's reply.** A read still allocates its steps and its outputs, and a long value is copied once more than it need be.
- **Spreading connections by their load.** A new connection goes to the worker that has fewest, and stays there.
