# The console and metrics

**Conclusion.** Every node serves a console for the whole cluster. Its figures travel with the answers to `status`, so it needs no planner and costs nothing while nobody watches.
While it was watched it took under 0.7% of the nodes' CPU.

An engineer on call wants one page for the whole cluster, from any node that is still up, at 3 nodes or 1,000.
Watching may cost the trades no more than 1%, and must not change anything.

## Getting the whole cluster's numbers

| option | |
|---|---|
| The browser asks every node | Argued only. It needs every HTTP port reachable, 1,000 connections, and cross-origin logins. |
| Nodes add them to their reports to the planner | Argued only. Everyone pays always, and the page goes dark when the map's group does, which is when it is wanted. |
| **They ride on `status`'s status request** | Chosen. It needs no planner, uses the peer links, and sends nothing while nobody watches. |

A node's *vitals* are opaque bytes to the core, so monitoring can change without touching placement. They hold
the last second's rates rather than totals, so the first overview is already right and a restart makes no spike. They hold
histograms rather than percentiles, because percentiles cannot be added. A status request grows with the cluster, so one
is shared by all of a node's viewers and is made less often the more nodes there are.

## Timing every request

The coordinator already knows each request's age, for its deadline, so a histogram costs no reading of the
clock. Recording took 5 to 9 ns in a loop, and one reading of the clock 32 to 75 ns, on a busy machine. The
price is that time spent in a socket or behind a pipeline is unseen: an overloaded client may feel more than the console shows.
Workers count in plain integers and publish a copy four times a second. The disk's size is asked for on the main thread,
since that may take RocksDB's lock.

The machine was far too busy (load average over 100 on 32 cores) for two runs to be compared to 1%, so the cost was
taken from a profile instead: 92,403 samples of three saturated nodes under the `peak` workload, with an overview
fetched and all three nodes scraped about once a second.

| | share of the nodes' CPU |
|---|---|
| HTTP threads | 0.14% |
| the main thread, vitals included | 0.06% |
| tallies and status requests on the workers, without their allocations | 0.04% |
| all of `Coordinator::drive`, of which the inlined recording is a small part | 0.41% |

Not measured: what an overview costs the node that gathers it in a real cluster of 1,000.

## Looking without touching

`OUTCOME` fences an ID that has no outcome, so a support engineer who pasted the ID of an order in flight would cancel it.
The look-up is a new request, `PEEK`, which is the first half of `OUTCOME`'s seal. The browser test looks an ID up, and then commits it.

## What looking at it showed

- Under load it said **320 reads a second while the generator counted 20,000**. It was counting snapshots, and one
  snapshot serves a whole pipeline. It now counts the values read: in a later run it showed 11,756, and the generator 10,084
  and 11,197 commands in the seconds around. Its read p99 was then 330 ms against the generator's 307 and 311.
- With every shard unavailable it said "Every transaction is settled", because no leader had reported an intent. It now says that it cannot tell.
- With 16,384 shards as 3-pixel squares with gaps, the page was 1,182 pixels tall and the 92 shards in trouble were hard to pick out.
  Tiny squares now touch, sound ones are dimmed, and 1,000 nodes fit a 1080-line screen. That scene is a real overview with its nodes copied, not 1,000 processes.

There is no framework and no build step: two scripts, a style sheet and a page, included in the binary. Squares are drawn on
canvases. Keys and values are only ever set as text, and the test uses a key that is an HTML attack.

## Probes

Tying readiness to the cluster's health would take every node out of a load balancer when one shard is lost, though all the others
serve. So `/ready` speaks only of this node, and `/health` only of what a restart could cure.
