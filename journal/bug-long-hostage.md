# A long pipeline can still have its keys held by a lost shard

This bug is open: a long or backlogged pipeline of plain writes shares transactions across shards, so a lost shard can block its keys on healthy ones.

**How it shows.** Pipelines of 2,000 `INCR`s are under way when two of five nodes die. It is a race. `tools/defects/long_hostage.py` is its test, and is expected to fail.

**The cause.** Such a pipeline's batches span shards, and only a batch's anchor can end it.

**What was tried.** [Keeping every batch within a shard](bug-shared-hostage.md) was about a hundred times slower, and [stock clients then repeated their writes](bug-resent-pipeline.md), which is worse.

**No design has both if it never fails a write on a healthy shard.** Let the writes go to shards A and B in turn, and let the two be cut off from each other and from the coordinator at any moment. Each must then serve its keys from its own log alone.
What they show together must be a prefix of the pipeline. So B may not log anything that would have it show write n + 1 until A has logged what has it show write n, and the other way round. That is a round of consensus for each write.

**A design that may fail one is not ruled out,** as this journal once claimed. An error in one command does not affect the others, so a later write may stay when an earlier one has failed.
A batch could prepare and decide as it does now, but be answered only when every participant has logged its part as applied. A participant that can reach nobody would drop its part, and those commands would be answered with an error and never tried again.
That has not been built, since it is a second kind of commit, and a slip in any of these would give a wrong answer where there is now only a blocked key.

- A participant applies an intent before it logs that, and a reader believes the anchor's record. Both would have to wait for the participant's log, or a value that had been read could be dropped.
- Backups, the change feed and `recover` take a committed record for a whole transaction. Each would have to go by the participants instead.
- Intents, their resolution and the coordinator's answer would change format, and the simulator's checks would have to know of a request that commits in part.
