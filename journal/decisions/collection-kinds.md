# Kinds of collection, and rows that carry their place

**Conclusion.** A collection is a kind and some rows, and each row is named by a place and then by bytes. Hashes and sets put a row where its name hashes to. Any other kind chooses its own places, and within a place its rows are in byte order.
A kind is one file and one line in a table. Its steps say nothing of what they need: a step stops at the first row that is not in memory, and is run again once that is loaded. No stored byte changed.
[The manual](../../docs/internals/collections.md) says how to add one. [Sorted sets](sorted-sets.md) and [lists](lists.md) use it. For them, a step came to name many missing rows at once, and a trial that lacks nothing came to stand for the evaluation.

**The problem.** A set was a hash with an `is_set` flag, and 16 files knew that flag or matched on hashes. Every layer worked out a field's row from its name, by hashing it. Sorted sets and lists need rows in their own order,
so each would have had to change the cache, the undo log, pins, history, backup, roll-forward and restore. The storage engine also had its own copy of the rows' prefixes.

These options were weighed by reading the code. Only the chosen ones were built.

| how a row finds its place | why not |
|---|---|
| The kind says how to get a place from a name, and every layer asks the key's kind. | The kind is often not at hand. A standby sees a row before its head, a restore takes rows in any order, and one transaction can delete a hash and make a sorted set under the same key. Its overlay and its undo entries then hold rows of both kinds. |
| A second space of rows under the head, for ordered ones. | The engine's filters, `DeleteAll` and the search for the next head all assume one. |
| **Each row carries its place.** | Chosen. Nothing below the evaluator asks what kind a row belongs to. |

| where a kind's header lives | why not |
|---|---|
| In the key's head. | It changes a stored type, and undo, history, backup and roll-forward would each need a case for it. |
| **In a row of its own, at place 0.** | Chosen. It costs a cold key one more load, and a commit that changes it one more row. |

| how a step's rows are loaded | why not |
|---|---|
| Each step declares its needs, as those on hashes do. | A rank must walk rows to learn which row comes next, and the second pop of a block depends on the first. A wrong declaration is a panic or a wrong answer. |
| **The step runs, and stops at what it lacks.** | Chosen. The steps of a large, partly loaded collection run at least twice. A small one is loaded whole, and its steps run once. |

A kind for tests could have been a Cargo feature, but the whole workspace would then be built once with it and once without. A test lends its kind to its own thread instead, as it shrinks thresholds.

**How it was checked.** 128 replays of the simulator, 8 of them through a lost majority, print the same before and after, apart from the name of the flag.
That took some care. The cache counts the size of an undo entry, so four more bytes for the place would have changed when keys are evicted. The growth of a field is packed into one integer to make room.
The ladder, a kind that only tests have, goes through cold loads, intents, pins, history, backup and restore, and is compared with a model through evictions, elections and transfers.

A simulated `peak` takes [about 0.5% more instructions](leader-parts.md).

**What went wrong.** The first trial run was charged to the turn's budget, and a request was deferred if the budget was spent *after* it had loaded. So a request whose trial alone spent the budget was deferred for ever, and its client got `OVERLOADED`.
The comparison with the model found that in its fourth seed, which had a small budget. Such a request asks for its turn before it loads. Not charging the trial would have let any number of them into one turn.

I first meant to let a kind lock single members. But two intents on different members of a missing key could then make it a hash and a sorted set, and the second replay would fail. That is also why sets lock their whole key. Finer locks need modes that know the kind.

**What is left.** Ranges go forwards only, so a kind that reads from the top must count its way there or keep a reversed index. A range of *n* cold rows is tried once for each page of 4,096, so its work grows with the square of the pages.
History records a kind's index rows too, since a restore does not run steps. Small ordered collections are trees in memory, at about 144 bytes a row, where small hashes are packed.
