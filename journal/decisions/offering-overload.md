# Offering overload

**Conclusion.** The generator can now offer a surge, with clients that resend and give up as real ones do, and can draw its traffic from a seed.
The earlier generator kept the excess in its own queue, and so hid a collapse.

**The problem.** The cluster collapsed under overload, and no test had shown it. The generator was open loop in its arrivals but not in what it sent.
It kept the excess in a queue of its own, sent at most one request on a plain connection and 4,096 on an `ASYNC` one, and resent only after a connection had been silent for 4 seconds.
It also had one rate for a whole run, so it could not show whether a cluster recovers.

The figures below are single runs on a shared machine at a load average of about 80. Three nodes of commit `779f5c6` shared two cores, and the generator had one.
Every run was void because the generator was late, so they show behaviour and not speed.

| 20 s at five times the closed-loop rate | commits/s | reads/s | resends | generator's peak memory |
|---|---|---|---|---|
| `peak` with `ASYNC`, old generator | 23,818 | 512 | 0 | 147 MB |
| `peak` with `ASYNC`, new, before the fix to its order of sending | 12,762, and 301 in the worst second | 17,742 | 774,051 | 163 MB |
| `drop` on 8,000 connections, old generator | 34,254 | | 0 | 100 MB |
| `drop` on 8,000 connections, new | 30,297 | | 0 | 47 MB |
| `drop` with `ASYNC`, new | 26,660, and 154 in the worst second | | 467,457 | 91 MB |

Both new `ASYNC` runs were still over budget 10 seconds after the surge. The plain one recovered in a second.
The old generator's 23,818 looks like good news, and is more than twice the closed loop's 9,838. It had stopped sending reads.

## What a client does with the excess

| option | what became of it |
|---|---|
| Every client resends until it is served | Argued, not built. A minute at five times capacity leaves four minutes of work, so no server could recover in 2 seconds. |
| Every client drops a request when it is refused | Argued, not built alone. It cannot show whether a client that keeps trying is starved. |
| Most drop, and one in 1,000 persists | **Chosen.** `--refusals` and `--persistent` move between the two. |
| An arrival waits for a connection until it is given up | What the old generator did. Its median latency was the 10 s limit, and recovery would have measured the generator's own queue. |
| An arrival waits 100 ms for a connection, and is then counted as unsent | **Chosen,** as connection pools do. The report gives the share, so load that the cluster never saw is not hidden. |

Plain connections limit load by their number whatever the generator does, and 83% of arrivals were unsent on 8,000 of them. That is why plain connections did not collapse the cluster.
With `ASYNC` the generator now has no window, and stops only when a socket is full. That bounds its memory too.

A request can now have several copies in flight, so connections hold only a reference to it, and the first final reply to any copy ends it.
The generator knows when every copy was refused. It then puts a traded item back in its market, and records one such ID in 64, so that `check` can see that `OVERLOADED` had no effect.

## Two wrong guesses

- **Writes went first.** With `ASYNC`, writes and reads waited in separate queues, and writes took a connection's room first. Past capacity, the old generator sent one read for every 46 commits where the workload has five for each.
  The first new version sent about as many reads as writes. It would have blamed the server for starving reads. Requests are now taken in order of arrival.
- **A closed loop does not always measure capacity.** Cheap requests finish first. In a short run with many workers, a mix of cheap and contended requests seems faster than it can stay.
  The simulator [showed this](simulated-work.md), so `scripts/overload` repeats a slow probe with fewer workers.

## Traffic that nobody chose

`mix` draws its hot keys, steps, widths, races and bursts from the seed. The difficulty is checking answers for any mix without a model of the store.
So every hot counter only falls, by one, and whoever takes a unit notes it in a tally of their own. A read may then never show more than was seen before it was sent, serial numbers must be unique, and the tallies must add up.
The price is that a blind `SET` goes to a key beside the counter and not to the counter itself, and its value is not checked. The simulator's sequential model covers that case.

It reproduces the collapses that were first seen with other tools. On commit `779f5c6`, with three cores for everything, 4,096 clients adding to two fields of one hash committed 26,352 a second, and 227 when 2% also read a sum.
When 200 clients raced for a key and wrote two shared keys too, the last refusal took 420 ms.

Bystanders have their own thread and connections. If they shared the others', they would wait in the generator, and the cluster would get the blame.
