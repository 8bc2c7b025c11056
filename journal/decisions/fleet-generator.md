# A generator for many machines

**Conclusion.** Generators now meet at a barrier that is kept in the cluster, size their sweeps by latency, divide the whole check among them, and time the bare network themselves.
One script, [`scripts/fleet`](../../scripts/fleet), takes a list of hosts through a whole run. [Every run on many machines](scaling-runs.md) has what it measured.

The first runs on 40 machines lost much of their time to the generator. Each problem is below, with its cause.

## A run took an unpredictable time to start

A run needs to know where its items are. It resumes from a checkpoint if no other run has started since, and otherwise it reads every inventory.
A run recorded its start in the cluster *before* it looked at `--start-at`. So a run that was late failed, and spoiled its own checkpoint. The next one then read two million inventories from each of eight generators, and was later still.

| option | |
|---|---|
| Start from a stale checkpoint, and forget the items that turn out to have moved | A run that was killed moves half of its items, so the next would abort half of its trades. Not built. |
| Let a driver wait for every generator, and then send a time | This needs a channel to each generator while it runs. Not built. |
| **A barrier in the cluster** ([`rendezvous.rs`](../../tools/workload/src/rendezvous.rs)) | Each generator posts the time at which it was ready, and all start two seconds after the last. Steps can follow each other on a generator with no driver at all. |

`--start-at` remains. A generator that is late now gives up its warm-up first, and beyond that it starts late and says so.

## Loads failed and checks crawled, for one reason

Both kept a fixed number of requests in flight. With 1,024 questions for each of five hosts and 40 ms for an answer, a generator could not ask about more than 128,000 IDs a second.
With writes of 100 KB on 1,000 crowded nodes, far fewer were too many: all of them ended up waiting at the slowest machine.

A sweep now [finds its window](../../tools/workload/src/wire/window.rs) as TCP does, with a latency target of 400 ms, and sends everything with `ASYNC`. No fixed number was tried, since the two cases are a factor of 10,000 apart in bytes.

That was not enough on 40 machines. Eight threads each wrote to every node twice a millisecond, a generator sent 60,000 packets a second, and 80 million IDs took 145 s.
With four threads that gather for 10 ms, the whole check took 41 s, and one of 223 million IDs and 160 million items took 53 s. A sweep now gathers for longer the more nodes it has.

The load on 1,000 nodes still fails. This time [the cluster itself congests its network](scaling-runs.md#1000-nodes-and-a-network-that-stays-congested), so the window has not been tested there.

## A shared check was weaker than it looked

Share 0 checked the serial numbers of a `drop`, but only those that its own generator had been given. A number that was given to two different generators would have passed,
unless the records were first copied together. Every generator now passes its serial numbers to share 0 through the barrier.
Each also searches a share of the inventories and listings, and passes on a bitmap, since one generator took 7 s for every 450,000 players.

The first version of this reported duplicates that were not there. Generators on one machine share a directory of records, so each had read them all. A generator now takes only the runs of its own share.

## Timing the bare network

The budget across machines allows a multiple of the bare round trip's p99, so the probe must not be able to flatter the server.

| probe | |
|---|---|
| `PING` | It waits for a worker, so a slow server would widen its own budget. Not built. |
| A UDP echo | The earlier runs used one. It needs another process and another open port on each server. |
| **A TCP handshake with the client port** | The kernel answers it, and no firewall can be in the way. It costs a node a few accepted connections a second. |

Probes start on a schedule, so that a stall is sampled for as long as it lasts. One that fails, or takes over 500 ms, is left out, so that a dead machine cannot widen the budget.
The probe does share the generator's own network card. A generator that saturates it widens its budget, so read the bare figures beside any verdict.

## What has not been run

The script's steps made every run on real machines, but they were started by other means than ssh. Its driver has run only on loopback addresses.

## Hundreds of generators, and 40 million players

Among 400 generators only 195 started together, and no check of 40 million players finished. The causes were read from the code.

| what | why it could not work | now |
|---|---|---|
| the start | Each generator read all 400 posts, one request at a time, with 2 seconds to do it. | Share 0 posts the time, and each other generator reads that one key. The lead grows by a second for each hundred generators. |
| items | Each generator posted a bitmap of 1.6 billion items, which is 200 MB, through the cluster. | Each posts 256 counts, sums and sums of hashes. One wrong item in a bucket is still named. |
| listings | One key was read for every item, which is 1.6 billion misses. | `--recorded-listings` reads those that the runs tried to list. Without the option, all are still read. |
| coins | Share 0 read all 40 million wallets. | Each generator reads its share. |
| the next run | A generator with 1% of its items in doubt read every inventory again, and so did the other 399. | It does without one more percent for each generator, up to half. |

Finding the listings by `SCAN` was not built, since its cost grows with the filler, which is nearly all of the data.

With 400 generators as processes on four cores, the old build started 228 in one second and 172 in the next. The new one started all 400 together, and their shared check took 5 seconds.
On three nodes with 60,000 players, a check took 1 second with `--recorded-listings` and 9 without.
