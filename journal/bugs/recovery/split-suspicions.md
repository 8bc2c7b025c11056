# Four suspicions about splits and `recover`

An independent model's review of the code and of this journal raised these. The trials were tests of the protocol, and were not kept.

| suspicion | what came of it |
|---|---|
| A parent's new leader forgets which intents its cut carried. | **It repeats, and was left.** A second copy of a granted `Prepare` got no answer from the leader that cut, and one from its successor. The coordinator ignored it, and the transaction committed. By the code, one that had missed the grant would try again without a `Release`, so the child's intent would stand until its push a second later. Any failover can lose a `Release` in the same way. |
| A resend applies the surviving parts of a transaction twice, once a recovery has lost its ID. | **It repeats, and was left.** With the ID's shard emptied, a resend took a counter on another shard from 10 to 12. Once its intent is resolved and its log is trimmed, that shard is in the same state as if another ID had made the write, and a new ID must be served. It takes a lost majority, and the [runbook](../../../docs/runbook/lost-nodes.md) has the operator stop resends first. Only a receipt on every participant would prevent it. |
| A commit is lost if its only record is trimmed from a log before `recover` is carried out. | **Not tried again.** [The seed that showed it](recover-abandoned-listing.md) is of an older commit, and nothing holds a log for a listing. The later listing calls the transaction in doubt. |
| `recover` ends its survivor's log before a disproved cut, and its listing might read past that. | A test checks the listing at 33 moments, at each cluster version. There is still no test of a longer tail. |

The first three have since been repeated as expected failures: [the carried intents](carried-intents-forgotten.md), [the resend](resend-after-lost-id.md) and [the trimmed commit](trimmed-commit.md).
