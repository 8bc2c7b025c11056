# A resend is applied twice once a recovery has lost its ID

This bug is open: only the ID's shard keeps a receipt, so the other shards take a resend for a new transaction.

**Who found it.** An independent model's review of the code and of this journal.

**How it shows.** A reward commits, and the ID's shard is rebuilt empty. A resend then adds to the counter on another shard again. The expected failure is `a_resend_repeats_nothing_although_a_recovery_has_lost_its_id`.

**Why it is open.** Take two runs, in one of which another ID made the first write. Once the logs are trimmed, the surviving shards are the same in both, and in that run the ID is new and must be served.
So no fix is possible with what is stored today. A receipt on every participant would prevent it, and was not tried. The [runbook](../../../docs/runbook/lost-nodes.md) has the operator stop resends first.
