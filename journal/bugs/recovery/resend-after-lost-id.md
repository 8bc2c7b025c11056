# A resend is applied twice once a recovery has lost its ID

This bug is open: only the ID's shard keeps a receipt, so the other shards take a resend for a new transaction.

**Who found it.** An independent model's review of the code and of this journal.

**How it shows.** A reward commits, and the ID's shard is rebuilt empty. A resend then adds to the counter on another shard again. The expected failure is `a_resend_repeats_nothing_although_a_recovery_has_lost_its_id`.

**Why it is open.** Take two runs, in one of which another ID made the first write. Once the logs are trimmed, the surviving shards are the same in both, and in that run the ID is new and must be served.
So no fix is possible with what is stored today. A receipt on every participant would prevent it, and was not tried. The [runbook](../../../docs/runbook/lost-nodes.md) has the operator stop resends first.

**An attempt that was undone.** In `90241455` a rebuilt shard answered `EXPIRED` for any ID that had no receipt and whose UUIDv7 was older than the rebuild. On five real nodes, each of these requests added 1 to a counter on a healthy shard, and was sent again after the recovery.

| the ID | the counter without it | with it |
|---|---|---|
| a UUIDv7 whose receipt was lost | 2 | 1, and `EXPIRED` |
| the same from a clock that is two minutes fast | 2 | 2 |
| `order-17` | 2 | 2 |
| a UUIDv7 that was first sent in the outage, and told to come again | 1 | missing, and `EXPIRED` for ever |

So it mended one case of three, and refused the requests of the whole outage, although the interface allows `EXPIRED` only with a retention period. The survivor does not know when its group last committed, so the refusal cannot end at the loss.
