# Admitting requests by their cost

**Conclusion.** Requests are admitted by their cost and not by their number, so a crowd of large ones seldom delays a small one by more than a second. The margin was thin when CPU was short.
Since these runs, a worker also charges each request's real work to a budget for the turn, and [admission control](admission-control.md) has one kind of limiter for shards, hot keys and large messages.

**Problem.** After [large-values](large-values.md), no single command's cost was out of proportion to its answer. But admission still counted most requests as equal, and each coordinator
counted only its own. So crowds of legal requests stalled everybody else.

We sent more than forty shapes of large request to three one-worker nodes with six shards and `--memory 256MiB`, while a *bystander* traded across shards through every node. Its figure is its worst wait,
which should stay under a second. The nodes and their clients shared three cores of a machine that was two to three times oversubscribed. The build was the `quick` one, and data was in memory-backed files.
Each figure is one run, and the same run can differ by a factor of two. Some runs of the first column overlapped with another cluster's.

| | before | after | |
|---|---|---|---|
| 300 clients, each three `MSET`s of 1,200 keys | 4.8 s; 289 done in 8.7 s, 483 `UNKNOWN` or `UNAVAILABLE` | 0.64 s; 215 done in 3.1 s, the rest `OVERLOADED` | 1 |
| 12 `SADD`s of 120,000 members | 1.9 s | 0.55 and 0.82 s | 2 |
| 20 `COPY`s of a set of 100,000 | 1.4 s | 0.48 and 0.57 s | 2 |
| 20 `FLUSHALL`s of 45,000 keys | 1.65 s | 0.44 s | 1, 2 |
| 12 `MGET`s of 249,000 keys | 0.6, 1.5 and 2.1 s; one to three served | 0.74 and 0.81 s; none served | 2 |
| one `DEL` of 249,000 keys | 2.8 s, and it never committed | refused | 3 |
| 12 blocks that watch 200,000 keys | 2.6 s, 329 MiB | 0.16 s, 185 MiB, refused | 3 |
| 200 clients `APPEND` to cold strings of 1 MB | 0.9 to 2.3 s in four runs; 3.6 s with `--memory 2GiB` | 0.35 s; 0.21 s | 4 |
| 40 `SRANDMEMBER`s with a count of -500,000 | 2.6 s, two elections | refused | 5 |
| 60 clients read 14 MB each inside snapshots | 226 MiB | 177 MiB | 6 |
| 31 intersections and differences of a million members with two, `--memory 2GiB` | one served in 2.1 s | all served in 0.2 s | 7 |

## What changed

1. **A write of more than 128 rows takes a permit by weight** ([`cost.rs`](../../core/coordinator/src/tasks/write/cost.rs)). The first 1,000 steps used to be free, so a shard's window of 42 requests could hold 50,000 keys.
2. **A worker limits the steps that it takes** ([`step_limiter.rs`](../../core/node/src/admission/step_limiter.rs)). A trade needs about seven turns, so it waits for as long as long turns keep coming.
   Only the worker sees what all the coordinators send. A shard that is busy now also refuses a write before it plans the steps, and not after.
3. **A write may name 65,536 keys.** A key costs a lock and a cache entry in one turn. Alone, an `MSET` of 60,000 delayed the bystander by 0.16 s and one of 124,000 by 0.81 s. At 249,000 the Prepares were slower
   than the coordinator's patience, so it did all the work again and again until its deadline.
4. **A shard has at most 1 MiB of large strings under edit** ([`large_edits.rs`](../../core/shard/src/limits/large_edits.rs)), from before they are loaded until they commit. Thirty clients that appended to warm strings of 200 KB took 3.1 s without
   the limit and 3.2 s with it.
5. **A draw with repeats is priced by its count,** and not by the size of the set. Coordinators also pause between queued requests from a weight of 8 MiB instead of 16, since a count of -300,000 fell just under the old mark.
   That took its bystander from 1.1 s to 0.4 s.
6. **Large reads inside a snapshot wait for room.** They had been measured, but were then fetched without a permit.
7. **`SINTER`, `SINTERCARD` and `SDIFF` look members up** ([`member_lookup.rs`](../../core/redis/src/commands/sets/member_lookup.rs)). They are first tried as a read of at most 2 MiB, so small sets pay nothing for this.

## Options

These were argued, not built.

| option | why not |
|---|---|
| Make the steps cheaper | The profile of a huge `SADD` is flat: no function of the worker had 3% of the samples. |
| Run one request's steps over several turns | Its keys would have to be locked meanwhile, even at the anchor, and its log entry and the engine's work would be as large as before. |
| Queue large writes in the worker, instead of refusing them | Their other shards would hold intents meanwhile, and those are pushed after a second. A refusal also needs no memory. |
| Weigh the permits of the shards' windows | Trades would wait in the same queues, behind the large writes. |
| Have a shard tell the coordinator that an `APPEND` is large, as it does for reads | It would queue instead of retrying, and the limit would not grow with the number of shards. It needs a new field in `Prepare` and `Decide`. |
| Make an intersection depend on its sets being unchanged, as `RENAME` does | It would then be a write, and a large set that is written often would make it start again for ever. |

## In a cgroup

Twenty-seven of the shapes ran with each node in a memory cgroup 10% larger than `--memory`, and with data on a real disk. No node was killed, and with `--memory 256MiB` the highest resident size was 198 MiB.
Our first try killed all three nodes at once. Their data was in `/dev/shm`, whose pages count against the cgroup and cannot be evicted.

## A budget for the turn

The limits above price a request by its steps and bytes before it runs. Hostile tests then found small requests whose cost lies in the data. A read of one field undid all 100,000 changes of a newer commit to reach its snapshot, and a few thousand such reads stopped a shard for 4 to 13 s.

| option | why not, or why |
|---|---|
| Mend each case, for example by undoing only the fields that a read names. | Copying a long field, drawing from a set and deleting a hash are dear in the same way, and there will be more. |
| Let the server stop taking messages when a turn has run long. | One Resolve can wake thousands of readers, within one message. The simulator would not see it, either. |
| Charge each request for what it really did, and defer the rest once the turn's budget is spent. | **Chosen:** [`turn_budget.rs`](../../core/shard/src/limits/turn_budget.rs). A deferred request waits as it would for a load, so it needs no new state. |

The first two were argued and not built. On a heavily loaded machine, the bystanders' longest wait beside those reads fell from 13.0 s to 1.0 s. The simulator shrinks the budget, and 578 of 2,000 seeds deferred a request.
Deferred requests are served in order, so a cheap one on the same shard can wait behind dear ones until its deadline. The budget belongs to a shard, so a worker's turn may spend several.

The hostile tests still counted a few elections. In the logs of one more run of each, all six were transfers that the planner made for balance, and no leader had stalled.

### Can the budget replace the other limits?

We hoped to delete the worker's step limiter and the shard's limit on large edits. In `45f7c1e` a large request instead pays its shard's budget in advance, and is refused if the turn has spent 8,192 units already.
Three nodes of one worker ran each shape for 6 s on quiet cores, twice. The table has the bystanders' worst waits.

| | 6 shards, 6 cores: three limits | the budget alone | 24 shards, 2 cores: three limits | the budget alone |
|---|---|---|---|---|
| 200 clients `APPEND` to strings of 1 MB | 0.45, 0.42 s | 0.77, 0.69 s | 2.1, 1.5 s; 14 and 20 `UNKNOWN` | 2.7, 2.6 s; 126 and 136 `UNKNOWN` |
| 12 clients `SADD` 120,000 members | 0.69, 0.78 s | 0.54, 0.74 s | 1.3, 0.6 s | 1.2, 1.9 s |
| 12 clients `MSET` 60,000 keys | 0.39, 0.30 s | 0.21, 0.33 s | 0.39, 0.30 s | 0.75, 0.93 s |

The budget alone committed about twice as many `SADD`s, but it protects bystanders less well just when that matters, so `15c2ff7` took it back. The three limits know different things.
The step limiter sees all of a worker's shards, and how long its turns really take. The limit on edits sees the disk, because it waits for commits. A merged limit would have to belong to the worker and have both kinds of feedback. That was not built.

## What is left

- **The margin is thin.** In the cgroup runs the disk was shared and a compiler ran on the same cores. The bystander then waited 1.9 s behind the `COPY`s, 1.3 s behind the `SADD`s, 1.2 s behind twelve one-shard `MSET`s of 60,000,
  and 1.2 s behind six `SPOP`s of 90,000. A request's steps still run in one turn, and a worker does not count the members that a `SPOP` removes.
- **Huge requests that each need every worker can shut each other out,** since each worker may take a different one. Twelve `MGET`s of 249,000 keys all got `OVERLOADED`, though one alone is served. Three in a row took 3.2 s instead of 1.4 s. Workers now [take the oldest next](../bugs/load/huge-reads-shut-each-other-out.md).
- **Large receipts are slow with little memory.** 6,000 transactions that each return 60 KB took 14 s with `--memory 256MiB` and 7.9 s with 2 GiB, against 6.0 s for a release build from before the memory budgets. Nobody was stalled: the bystander waited 0.3 s.
  A third of the processor time went to RocksDB's compactions. Each reply is stored twice, in the transaction record and in the receipt, and we guess that collecting the first copy is the cause.
- The `STORE` forms, and set commands in a block or after `ASYNC`, still read their sets whole.
