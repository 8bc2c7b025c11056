# Delegating a counter

**Conclusion.** A hot counter is granted to all the waiting attempts that share an anchor, and that anchor orders them.
This raised numbered bundles from about 8,000 to about 30,000 a second on one machine, which was short of the aim of 50,000. [Shorter turns](numbered-bundles.md) later reached it.

**The problem.** A bundle gives the buyer two numbered items: it adds to two hot counters and reads both. Only one counter can be on the anchor. The other had to be held alone for two rounds of consensus,
so `drop --bundle --numbered` committed about 8,000 purchases a second, against an aim of 50,000. No lock table can mend that, because the limit is one holder for each round.

| option | why not, or why |
|---|---|
| Hand out numbers at prepare time. | An aborted attempt would leave a gap, and the value read would not be the counter's value at the commit's timestamp. That is a wrong answer. |
| Commit the add as a shared one, and work out the value afterwards, once all earlier adds are settled. | The reply would depend on other transactions' anchors. A shard that the transaction never touched could then keep it from settling, which breaks the fifth promise. |
| Grant the counter to all the waiting attempts that have **the same anchor**, and let that anchor order them. | **Chosen.** A member depends only on its own anchor, and nothing more is logged. |

The first two were argued and not built. [`delegation.rs`](../../core/shard/src/txn/delegation.rs) describes the third. The participant tells each member what it would read if it came first, and the anchor adds the amounts of the members that it has already committed.

An anchor's new leader does not know those sums. It refuses the members of any delegation that its predecessors could have served, and they try again. Logging the sums would avoid that retry, but would cost every purchase a row to save a few purchases in each election.

| | before | after |
|---|---|---|
| two numbered keys, three cores of a busy machine | 912 a second | 15,838 |
| `drop --bundle --numbered`, 12 cores | about 8,000 | about 30,000 |

**A wrong guess.** At first, delegation gained nothing on bundles: 4,300 to 4,900 a second on three cores. Buyers' wallets were counted as hot too, and coordinators disagreed about which key was hottest, so the waiters for a counter seldom shared an anchor.
Taking contended keys [in order of shard](lock-table.md#the-order-of-locks) gave 8,300, and choosing the anchor among the counters alone gave 18,700.

**What stands in the way of 50,000.** Bundles are random pairs of items, so each counter has waiters with many different anchors, and their delegations take turns. A turn lasts two rounds of consensus, and a purchase can wait for a second. Sales of one fixed pair do better.
