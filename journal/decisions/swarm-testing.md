# Testing features together

**Conclusion.** Each simulator seed now draws which features it uses and how small its thresholds are, its clients pipeline Redis commands, and every reply is judged.
With their fixes taken out, four bugs that the earlier simulator had missed are each found within 125 seeds.

    cargo run --profile simulation -p tallyport-simulator -- run --seeds 10000
    cargo run --profile simulation -p tallyport-simulator -- soak    # new seeds until stopped; failures go to failed-seeds.txt

## The problem

`68ee86e` passed its simulator seeds, yet on real processes and with no fault it handed out 9,003 of 128,000 serial numbers twice. That took a pipeline,
a batch large enough to be sorted, and a delegated counter. Each had tests of its own, and no simulated client pipelined. Three other bugs had hidden in similar ways.

| bug | why no seed saw it | what the simulator does now |
|---|---|---|
| Serial numbers were given twice. | Only requests were judged, and not what a connection replied. | Clients pipeline through the server's own `Session`, and each reply is judged. |
| A failing request with 33,000 keys made a worker spin. | No request was nearly that large. | A seed may shrink each `Threshold` to a handful, and a turn that never ends fails its seed. |
| Wound-wait missed deadlocks. | A timeout ended each one, and every answer was right. | After every turn, the lock table, delegation, the ledger and admission check their own consistency. |
| A copied disk made two majorities. | The node was told that its disk was old, and no copy ran across a partition. | Any earlier disk may start at any address, on either side of a partition. |

## Drawing features

| option | verdict |
|---|---|
| Write a scenario for each pair of features. | Argued. The first bug needed three, and nobody had thought of them together. |
| Turn every feature on in every seed. | Argued. One feature hides another: where there are faults, `UNKNOWN` is always excusable. |
| **Turn each on or off for a whole seed** ([`features.rs`](../../tools/simulator/src/features.rs)). | Built. This is known as swarm testing. A quarter of the seeds have no fault, and may hear no `UNKNOWN`. |

Of 1,500 seeds, 898 pipelined, 519 had delegation, 623 had large requests, 697 had copies, 203 had overload and 1,051 had small thresholds.

## Judging replies

A final state cannot show a wrong reply: the counter was right although its serial numbers were not. Judging the core's answers is not enough either, because the session divides them among commands.
So [`commands.rs`](../../tools/simulator/src/check/commands.rs) is a serial model of each Redis command that shares no code with the session, and [`replies.rs`](../../tools/simulator/src/check/replies.rs) compares every reply with it.

The session says which commands each request served. Like the order of the commits, that is only a witness: if it is wrong, the commands do not explain what the request changed, and the seed fails.
This avoids a search over orders. [`pipeline_order.rs`](../../tools/simulator/src/check/pipeline_order.rs) then checks the order that each connection was promised.

## Can it find them?

Each fix was taken out, and seeds 0 to 999 were run with their ordinary mix of features. With nothing taken out, all of them passed. `scripts/mutants --seeds 1000 NAME` repeats this, though any change to the core moves the seeds.

| bug | name | first seed that fails | of 1,000 | mostly as |
|---|---|--:|--:|---|
| serial numbers given twice | `output_by_request_index` | 53 | 18 | a wrong reply to a command |
| a worker spins | `failure_check_permit` | 124 | 8 | the assertion that now guards that loop |
| a missed deadlock | `wound_joiner` | 3 | 325 | an inconsistent lock table |
| an old disk takes part after a short wait | `restored_waits` | 9 | 124 | a lost commit |
| the original of a moved disk is not refused | `incarnation_fence` | 11 | 38 | a lost commit |

## What it found, and what it did not

- A new leader counted its notices of who leads against its limit on waiting reads, so with that limit shrunk it refused a read on an idle shard.
- A replica that outlived its leader before it had caught up never said that it was waiting. See [old-disks](old-disks.md#what-went-wrong).

At `e06603c`, 10,000 fresh seeds (from 8,000,000) covered 87 simulated hours, and two failed. In 8008497 the final check took so long on a busy machine that it was taken for a turn that never ends,
so that check now reports its progress. In 8009979 a resend joined an earlier copy that was still under way, and got the true outcome although another node had already said that the ID had expired.

It missed the split brains that [a hostile reading](old-disks.md#what-a-hostile-reading-found) found in the same code. Its operator trusted a disk only when another was lost, and it copies disks only in clusters
that can take a failure. It now also trusts a disk that has moved. Copies of a sole voter, and old disks that are wrongly trusted, are covered by stories and process tests alone.
