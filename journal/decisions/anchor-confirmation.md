# A lost majority, and the keys that it blocks elsewhere

**Conclusion.** A coordinator confirms that the anchor has a majority while the participants prepare, and asks for the decision only after that.
A lost majority therefore blocks keys on healthy shards only for transactions that were already being decided. A counter is also delegated only to an anchor whose majority has been confirmed.
A [parallel commit](parallel-commits.md) confirmed nothing, and withdrew its votes instead. That protocol has been removed.

**The problem.** Once a request to decide has been sent to an anchor, only that anchor can say what became of it. If the anchor has lost its majority, the transaction's intents on healthy shards stay until the majority returns.
That cannot be avoided for a transaction that was about to be decided. But a coordinator went on trusting a shard for 500 ms after it last heard from it, so half a second of new transactions blocked their keys for the whole outage.

| option | why not, or why |
|---|---|
| Let participants abort on a timeout. | The anchor may have committed, so this would break atomicity. |
| Trust a shard for a much shorter time before starting an attempt. | A transaction can wait for locks for long after it starts, so the evidence would still be old when it matters. On a quiet shard it would also add a round trip to each trade. |
| Confirm the anchor's majority **while** the participants prepare, and ask for the decision only after that. | **Chosen.** An attempt that was never sent to its anchor can be aborted by its coordinator alone. |

The first two were argued and not built. Any answer that needed the anchor's majority counts as a confirmation for 5 ms, so a busy coordinator sends nothing extra.
An idle one sends a ping beside the requests to prepare. It needs no disk, so it is normally back before they are.

An attempt that waits for a lock must ask again afterwards, or, for a delegated counter, [when it is next in line](numbered-bundles.md#what-was-built).

The cost is one message and one heartbeat round for each trade on a quiet shard.

## A refused transaction can block keys too

The independent check once saw two trades refused for a key on a healthy shard, 7 s into a partition. Its record showed one possible holder: a trade sent 2 ms before the cut, through a node on the minority's side.
By the rule for choosing anchors, that trade's anchor had its majority on the same side. The record does not name the anchor, and if the fee account counted as hot at that moment, it may have been another shard.
The coordinator never sent the `Decide`, and truthfully answered `UNAVAILABLE`, but its `Release` could not reach the participant that had prepared.

The participant has seen a `Prepare` and then nothing. It would have seen exactly the same if its reply had crossed just before the cut and the anchor had committed, so it must keep the intent.

| option | why not |
|---|---|
| Ask the other participants, and abort if one of them promises never to prepare. | It frees the keys only when a `Prepare` was lost. They all leave together, so usually all have arrived and it is the replies that are lost. |
| Keep the decision in a group of its own. | That group can be on the far side of a partition too, and every trade would pay for another round of consensus. |

Both were argued and not built. The [guarantees](../../docs/guarantees.md) now name this case.
