# Intents, and who settles them

**Conclusion.** A transaction's outcome is a record on one of its own shards, the anchor. Any participant can settle an intent by asking that shard, so nobody needs the coordinator.
Parallel commits were not built. On one machine they would not raise the rate, but [runs on 40 machines](scaling-runs.md#40-machines-at-779f5c6) have since shown that round trips limit latency there.

**The problem.** A trade touches several shards, and its coordinator may die at any moment. Somebody
else must then find the one outcome within 5 seconds, and readers must not queue behind the wreck.
Reports from CockroachDB, TiKV, YugabyteDB and Ignite show where this goes wrong: a resent prepare
that commits twice, a collected record taken for an abort, and cleanup that swamps a new leader.

## Where the outcome lives

| option | rounds | to settle it takes | |
|---|---|---|---|
| a coordinator's log | 2 | the coordinator | breaks the fifth promise |
| a separate status shard | 2, and one more entry | that shard | one more shard that must be up |
| **a record on one of the trade's own shards** | 2 | that shard | the anchor takes no intents, which a hot key needs |
| parallel commits | 1 | every participant | most of the known double commits |

Only the third was built. Parallel commits were to be tried if a commit's latency limited the rate.
It does not: `peak` runs out of its 5 ms for reads while transactions still have half of their 25 ms
to spare, and one round would not shorten the time for which an intent stands.

## What is logged

The leader runs a request and logs the *rows* that changed, so an intent, a record and a wallet are
all just rows to Raft. The price is that a participant logs a large value twice, in the intent and
again when it is resolved: on `swap` that is a third of the log. The first version also logged the
values that guards had compared, 8.4 KB a trade in all. A guard that has passed is now logged as its
claim alone.

- **A Resolve makes no log entry of its own.** The anchor has already logged the commit, so the
  participant applies it to memory at once and lets it ride with the next batch, or after 20 ms.
- **Records are logged by the page.** All that one batch decided or resolved is one row, dropped as
  one when its participants have acknowledged it and it is 3 s old. A row each would have doubled
  what the engine writes (argued, not measured).
- **The floor rises only when a page is dropped,** in the same entry, so an idle shard logs nothing.
- **A Prepare is sent once.** After a timeout or a change of leader the coordinator starts a new
  attempt. So nobody has to rebuild a Prepare's reply, and a second copy can be ignored.

## Asking the anchor

A *lookup* changes nothing and serves readers. A *push* aborts the attempt unless it has decided, and
serves older writers and intents that have stood for a second. One of each is in flight for an
intent, however many wait: 5,000 readers on 8 shards cost 8 lookups in the scenario test.
[dead-coordinator.md](dead-coordinator.md) and [failover-storm.md](failover-storm.md) have the
timelines from real processes.

**A wrong guess.** "Undecided" was first to be matched to its lookup by timestamp. But an earlier
leader's lookup can be answered to its successor, and then only the inequality of two clocks would
have kept a reader right. Lookups carry a serial number that starts at random in each leadership.
