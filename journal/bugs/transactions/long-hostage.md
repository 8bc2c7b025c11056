# A long pipeline had its keys held by a lost shard

A long or backlogged pipeline of plain writes shared transactions across shards, so a lost shard could block its keys on healthy ones.

**How it showed.** Pipelines of 2,000 `INCR`s are under way when two of five nodes die. It is a race, which `tools/defects/long_hostage.py` shows. `mixed_hostage.py` puts `MSET`s between them.

**The cause.** Such a pipeline's batches span shards, and only a batch's anchor could end it.

**What is promised.** Commands without IDs take effect in the order sent, and nobody sees a later one without an earlier one. But an error in one does not affect the others, and one that gets `UNKNOWN` or no reply
happens once or not at all. So the order binds the commands that take effect, and none may be left out that was acknowledged or seen. A batch was never promised to be atomic. Each command was.

**No design both keeps that order quickly and never fails a write on a healthy shard.** Let the writes go to shards A and B in turn, and let the two be cut off from each other and from the coordinator at any moment. Each must then serve its keys from its own log alone.
If no write may fail, what they show together must be a prefix of the pipeline. So B may not log anything that would have it show write n + 1 until A has logged what has it show write n, and the other way round. That is a round of consensus for each write.

**The fix** lets such a write fail. A batch's *tied* keys are those of its commands that themselves write across shards, and its other keys are *loose*. It prepares and decides as before, so all that takes effect does so at one timestamp.
A participant that has had no answer from the anchor or the coordinator for 1.5 seconds used to refuse the intent's keys. It now [drops the steps on the loose ones](../../../core/shard/src/txn/intents/loose.rs) [if somebody wants them](../connections/pipeline-gap.md), and keeps an ordinary intent for the rest. These rules make that safe:

| rule | what would happen without it |
|---|---|
| Nothing is revealed of a loose key until its write or its drop is in the shard's log. | A leader shows a write that its successor drops, or the reverse. |
| The batch is acknowledged only when every participant with a loose key [has logged its part as applied](../../../core/coordinator/src/tasks/write/batch.rs). Otherwise its writes get `UNKNOWN`. | An acknowledged write is dropped. |
| A drop leaves a record. | The next leader, asked again, takes the part for one that was applied. |
| A batch ends where one of its writes would have both tied and loose keys. | Half of a command is dropped. |
| An intent with loose keys joins no delegation. | The anchor counts an add that was dropped, and the serial numbers after it are false. |
| The listing of `recover` waits until loose keys are applied or dropped. | It says that a write will be completed, and that write is then dropped. |

Pins, backups and the change feed needed no change. Each waits for a shard's intents to end and for that to be logged, and then goes by what that shard wrote, and not by the anchor's record.

**The tests.** They are in `core/shard/tests/protocol/batches.rs`, with `a_batch_ties_only_the_keys_of_its_commands_across_shards_and_tears_no_command`, and each rule has a mutant.
The simulator's sessions span shards early in some seeds, its clients send batches of their own, and it starts batches and reads their keys just before a partition or a disaster.
It learns of drops from the committed logs, replays the history without those keys, fails a drop that was acknowledged, and no longer excuses a loose key that is not served.

**Wrong guesses.**

- [Keeping every batch within a shard](shared-hostage.md) was about a hundred times slower, and [stock clients then repeated their writes](../connections/resent-pipeline.md).
- This journal once said that no design was possible, and then that backups and the feed would have to change.
- Letting every shard decide its own part, with no anchor, would save a round. But the death of a coordinator alone would then leave gaps in a pipeline.
- With batches of the old size, the third round made 7,000 `APPEND`s of 4 KB take 3.5 seconds and not 2.7, and `resent_large_pipeline.py` failed. A batch that spans shards may now carry 128 KiB.

**The cost.**

- Such a batch takes three rounds and not two. On three busy cores, 100,000 scattered `SET`s took 1.6 to 1.9 seconds, against 1.3 to 1.6. Those `APPEND`s take 2.3 to 3.0.
- A batch that gets `UNKNOWN`, or no reply, may now have taken effect in part: a later write can stay though an earlier one, on a healthy shard, never lands. That needs a participant to hear from neither the anchor nor the coordinator for 1.5 seconds in which its own log works, and somebody to wait for its keys.
- A batch gets `UNKNOWN` if a participant loses its majority just after it has prepared. It used to be acknowledged.
- A pipeline that keeps writing one key both across shards and together with fresh keys of its own shard goes in small batches, at worst one for each command.
- Batches do not share a counter on a participant. The tied keys of a batch still share its anchor.
- `Prepare` and an intent's row have a new field, and there are two new messages.
