# A long pipeline can still have its keys held by a lost shard

This bug is open: a long or backlogged pipeline of plain writes shares transactions across shards, so a lost shard can block its keys on healthy ones.

**How it shows.** Pipelines of 2,000 `INCR`s are under way when two of five nodes die. It is a race. `tools/defects/long_hostage.py` is its test, and is expected to fail.

**The cause.** Such a pipeline's batches span shards, and only a batch's anchor can end it.

**What can be done.** [Keeping every batch within a shard](bug-shared-hostage.md) was tried. It was about a hundred times slower, and [stock clients then repeated their writes](bug-resent-pipeline.md), which is worse. That entry says why no design has both in the promised order.
