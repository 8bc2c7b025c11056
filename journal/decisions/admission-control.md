# Admission control

**Conclusion.** This design ended the sudden collapse, but its windows fed on their own queues and grew with the cluster. [Windows that follow reported pressure](pressure.md) have replaced them. The intake budget and the joining of resends remain.

**The problem.** Past a threshold, the cluster did less work the more it was given, and stayed there after the cause had gone.
`scripts/bench drop --rate 100000 --async --fee --numbered` committed 900 to 3,900 purchases a second, although it kept up with 75,000.
[The first design](overload.md) had been tested only with a fixed number of connections, which limits the load by itself.

That design had three mechanisms: a fixed window for each worker, a gate for each exclusive hot key, and a throttle for a choked network.
The window let thousands of requests converge on one shard, where each cost more the longer the queue was. A request that was older than 300 ms also left the window, so a slow shard was sent *more*.

## What was built

One mechanism ([`admission.rs`](../../core/coordinator/src/admission.rs)) replaces the three. Each shard and each contended key has a window and a queue in every coordinator.

- **A window is a floor plus the work that its destination completed within the last horizon.** The horizon is 10 ms plus four bare round trips. By Little's law, this holds a saturated destination's delay near the horizon, whatever its capacity is.
- **A queue is fair between popular keys,** and every other turn goes to requests that name none. That is what protects other traffic on a hot key's shard.
- **A queue that has hardly shrunk in 300 ms is overloaded.** It then refuses the excess on arrival, and anything that has waited 65 ms. Until then it waits a burst out, for up to 2 seconds.
- **A resend joins its first copy** if both reach the same coordinator.
- **A turn gives new requests half as much time as its other work took** ([`intake.rs`](../../core/node/src/admission/intake.rs)).

Two other ways to size a window were argued and not built. A fixed size cannot suit both a key that takes 300 transactions a second and a shard that takes 50,000.
Additive increase with multiplicative decrease needs many round trips to find its level after each change, and every coordinator has a window for every shard, so most windows see too few requests for that.

## Wrong guesses

The figures in this section are single runs on three cores of a busy machine, or simulator seeds.

| guess | what happened | what was done |
|---|---|---|
| Windows are enough. | At five times capacity with `ASYNC`, goodput was 3,900 of about 13,600 a second. Reading, compiling, queueing and refusing the excess took most of each turn, and simulated turns lasted 130 to 360 ms. | The intake budget, refusal on arrival, and a path that refuses an `ASYNC` request without compiling it. |
| A moving average gives the bare round trip. | It took in the queueing that it was meant to exclude, and the horizon grew to between 37 and 135 ms. | The minimum of recent answers. |
| Intake needs an upper limit of 4 ms as well. | When turns were long for other reasons, new requests starved. | The limit was removed. |
| A request should always wait in the fullest of its queues. | A backlog went back and forth between two queues. Overload seed 8 had a goodput of 45%. | A request waits in at most two queues, and may then overdraw a window by half. Seed 8 reached 90%. |
| A long queue is an overloaded one. | The backlog of an election was refused although it would have drained. | A queue that shrinks by an eighth in 300 ms is left alone. |
| A queue that does not shrink is an overloaded one. | Readers on healthy shards that waited for an anchor's election were nearly all refused. | A queue whose destination finishes nothing is stalled, and is left alone for up to 2 seconds. Judging that by admissions, not completions, mistook a key that is served in groups for a stalled one, and cut seed 2 to 25%. |
| A refusal should be as quick as possible. | A plain connection sends its next request as soon as it is refused, so quick refusals multiplied the load. | On a plain connection, a refusal is held back for 50 ms. |
| A smaller share of each turn for new requests would raise goodput. | With a quarter or an eighth in place of a half, `drop` under a storm of resends rose from 65,000 a second to 71,000 and 80,000. But with a third or a fifth, `peak` gained nothing, and its refusals took seconds. These were single runs on 12 quiet cores. | The half was kept. |

## Results

[Performance](first-measurements.md#overload) has the measurements, and the aims that are still missed.

At five times capacity, `peak`'s median trade takes about 100 ms, against 20 ms at its best rate, so the windows are then larger than they need be. The likely cause, which has not been tested, is that a coordinator's own long turns raise even the minimum latency that it measures.
