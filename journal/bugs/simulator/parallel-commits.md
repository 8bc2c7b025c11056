# Parallel commits blocked keys on healthy shards

A transaction that committed in one round could keep a healthy shard's keys blocked for a whole outage of another shard, so the protocol was removed.

**How it showed.** In each of these, two of five nodes are lost, and the coordinator lives.

| script | what happened |
|---|---|
| [`unsent_withdrawal`](../transactions/unsent-withdrawal.md) | A trade that began after the outage blocked its payer's wallet. |
| [`forgotten_commit`](../transactions/forgotten-commit.md) | An acknowledged trade blocked its wallet and its `OUTCOME` on the anchor, which had only changed leaders. |
| [`acked_hostage`](../transactions/acked-hostage.md) | An acknowledged trade blocked its payee's wallet, because the anchor was lost. |
| [`partial_backup_stuck`](../backups/partial-backup-stuck.md) | A backup of the healthy shards never ended. |

Under load, 44 of 8,605 acknowledged trades blocked a healthy shard with the protocol on, and none of 728 with it off.

**Cause.** The outcome of a [parallel commit](../../decisions/parallel-commits.md) is the sum of its votes, so until the anchor has logged a record, it depends on the majority of *every* shard and not of one.
The client is answered before that record exists. Only the coordinator could close the gap, by messages that had no answer.

**Fix.** The protocol is gone: its five messages, the votes in intents, the rows for seals, its part of `recover`, its model and its three fault scenarios. Commit `dffd4bf` is the last that was checked with it, and is the place to find the code.
One transaction record now settles every transaction, and no client is answered before that record is logged.
`--parallel-commits never` is still accepted, and any other value is refused. The variable `TALLYPORT_PARALLEL_COMMITS` is ignored, as is any variable that names no setting.

**Tests.** The stories in [`lost_shards.rs`](../../../core/shard/tests/protocol/lost_shards.rs) are those of the protocol that two rounds need too.
`a_trade_is_acknowledged_only_once_its_anchor_has_recorded_it` has the default settings and shards that count as far away, and fails at `dffd4bf`.

**A wrong guess.** Each script could have been cured alone, by one more message or one more retry. But a coordinator that dies along with any one shard would still have blocked the keys on all the others, even on a healthy anchor.
No version of the protocol avoids that, since the lost shard's vote may have been the last one needed.

**Cost.** These are the medians of `simulate round-trips`, routed and to any node, with the client's own round trip included. Its tests now allow 4.4 and 5.4 where they allowed 3.4, and 4.6 and 5.6 where they allowed 3.6.

| trade | at `dffd4bf` | now |
|---|---|---|
| on two shards | 3.03; 3.04 | 4.06; 5.07 |
| on eight shards | 3.05; 3.05 | 4.08; 5.07 |
| after 4 s of silence | 3.03; 3.03 | 4.06; 5.07 |

Reads are unchanged. So are nodes that are within 2 ms of each other and busy, which did not use the protocol. The latencies in [scaling](../../../docs/scaling.md) were measured with it, and have not been measured again.
The formats on disk and between nodes have changed. Backups, receipts and the orders of `ARCHIVE` have not.
