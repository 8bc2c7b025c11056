# Work that takes time, in the simulator

**Conclusion.** A simulated turn costs what it does, and the overload check has bystanders, a floor for each pattern, surges of two minutes and 240 coordinators. About three in ten of its seeds still fail.

    cargo run --profile simulation -p tallyport-simulator -- run --overload --seeds 144
    cargo run --profile simulation -p tallyport-simulator -- replay --overload 12 | grep ==

**The problem.** Thousands of seeds passed while real clusters collapsed. A simulated turn took 5 µs whatever it did, so a backlog cost nothing, and no seed offered more than a few hundred requests a second.

## What a turn costs

| option | what became of it |
|---|---|
| The real time that the turn took | Argued, not built. A seed would no longer replay. |
| A price for each input and effect | Not enough alone. The collapse came from loops inside a turn, which retried every waiter and sent nothing. |
| That, and counts that the core keeps of its own work | **Chosen.** The core adds to a [thread-local counter](../../core/model/src/simulation/cpu_cost.rs) for each step, attempt, poll, and waiter or holder looked at. |

A turn's effects now leave when it ends, and its inputs wait until then. This applies to ordinary seeds too, which draw a core that is free, real or ten times slower.
The [prices](../../tools/simulator/src/cost.rs) are round figures, and were not calibrated. The weakness is that a new loop costs nothing until somebody counts it.

## The first check

A closed loop measures capacity. Open-loop clients that resend after a second then surge to 2 or 5 times that, or go on at 70% of it while a leader is paused or killed.
Goodput must stay above 80%, and 99% of requests must be served within 100 ms from 2 seconds after a surge, or 5 after a stall. Six patterns and four troubles make 24 seeds.
The tuning is a real server's, and the cores are four times slower than real, which keeps a seed to seconds.

To test the check, the counts were also added, for the experiment only, to the lock table and coordinator that had collapsed on real processes.

| core | slowdown | seeds failed | how |
|---|---|---|---|
| the old lobby and lock table | 4 | 17 of 24 | Goodput fell to 3% and 9% in two hot-key seeds. In eleven, a request went unanswered for 3 seconds. |
| the same, surges only, with a closed loop of 128 | 1 | 7 of 12 | Cold keys and races held, and hot keys collapsed, much as on real processes. |
| "Admit work by each destination's measured rate, and wake lock waiters in order" | 4 | 7 of 24 | No request went unanswered. Four surges kept 49 to 74%. Cold traffic stayed slow after a stall, with turns of over 100 ms. |
| the same | 1 | 4 of 24 | Three of them on cold keys. |
| "Keep large commands' memory charged under the new rotation of connections", with the budget for new requests simulated | 4 | 8 of 24 | Cold traffic passes all four troubles, with 91% at five times capacity. See below. |

The first two rows were measured before the second correction below.

The server bounds the time that a turn gives to new requests, and at first the simulator still handed a worker all of them at once. Both now use the same [`IntakeBudget`](../../core/node/src/admission/intake.rs).

## The present check

The first check passed a design that [collapsed slowly](pressure.md) on real machines. It had no bystanders and no floor, so losing six sevenths of a pattern's capacity passed at "247%". The present one has eight patterns and six troubles, and every third run of 48 seeds has 240 coordinators.
A surge must keep 80% of the best rate in every 10 seconds, must not decline, must serve half of what it admits within 100 ms, and must serve 95% of bystanders within 250 ms. `--fleet N` runs a drop of 50,000 a second on that many nodes.
A simulated turn now ends as a server's does, by telling the worker how long it took. Only the early refusal of `ASYNC` commands and the cost of writing to sockets are not simulated.

## What still fails

`make test` runs 17 seeds that pass. Of seeds 0 to 143, which were used for tuning, 42 failed and five were not waited for. The limits were left as they are, and no answer was wrong in any seed that reached its final check.

| failure | seeds |
|---|---|
| Fewer than 99% of requests are served within 100 ms once the time to recover is up. | 35 |
| Goodput falls below 80%. | 5 |
| The median is above 100 ms. | 1 |
| Capacity is 6% below its floor (seed 46). | 1 |

Half of these have packets that take 3 ms, where a transaction that waits for two locks can need 100 ms at any load. When the fault was left out as an experiment, 12 stall seeds failed all the same.
Of the 24 seeds with a delayed node, 17 fail. Finding that node takes up to 2 of the 5 seconds, and until then its transactions hold hot keys for 200 ms each.

## Wrong guesses about capacity

- **One closed loop of 128 clients was too few.** On fast cores some "surges" were served in full, with a goodput of 468%. Capacity is now the better of 64 and 512 clients.
- **A closed loop that dropped refused requests measured the wrong mix.** It replaced each contended request with a new one, and so counted mostly cheap ones.
  One seed's capacity was 434 a second by that measure, and it could not serve 304 before any fault. Closed-loop clients now resend until they are served, and each has three turns before measuring begins. That seed's capacity is 94.
