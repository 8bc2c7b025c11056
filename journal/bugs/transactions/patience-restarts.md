# A leader transfer made a request wait twice for a lost anchor

Each new leader gave a batch's silent anchor its full time again, so a planned transfer soon after a change of leader got a loose key `OVERLOADED` on a healthy shard.

**How it showed.** In seed 777002721 of the simulator at `a57780a`, a write was refused seven seconds after a batch's anchor had been lost. Its shard's leadership had been moved for balance just before the write, and was moved back half a second after it.

**The cause.** A leader [drops loose keys](long-hostage.md) only when their anchor has been silent for 1.5 seconds of its own time, and it first asks a quarter of a second after it inherits the intent. A request has 2 seconds, which is enough for one such wait and not for two.

**The fix.** While [that time runs for an inherited intent](../../../core/shard/src/txn/intents/loose.rs), a leader [puts off a transfer](../../../core/replication/src/leader_transfer.rs) that only placement wants.
A leader inherits intents only once, so no load can prolong this. One that is shutting down or slow, or whose disk is stalled, full or damaged, hands over as before. When a key may be dropped has not changed. The seed keeps its course until the second transfer, and passes.

**The tests.** `a_loose_key_is_served_although_a_new_leader_is_due_to_hand_its_shard_back` gets `OVERLOADED` without the fix, and the mutant is `transfer_in_mid_patience`. `only_a_leader_that_is_well_postpones_a_transfer` covers the exceptions.

**Wrong guesses** were argued, and not built.

- A successor could go by the intent's age. But after a restart of every node, it would drop keys before the anchor had a leader, and [leave a gap in a pipeline](../connections/pipeline-gap.md).
- The old leader could drop such keys before it hands over, but nobody may want them.
- The time could be logged or handed over, but that needs a new format.

**The cost.** A move of a leader or of its replica can come up to 2 seconds later, if that leader has just inherited a batch whose anchor is silent. No format changed.
If the new leader itself fails or is stopped in that time, the wait still starts again, and a request can be refused. That is the time that any such fault may cost.

## One wait was also too many

In seed 108 of `7fec55bd`, the anchor had been lost for five seconds and nobody had wanted the key. The shard's leadership then moved for balance, and a write that came 0.2 s later was refused, since that seed's requests have only 1.5 s.
A leader now tells its transferee which anchors have had their time. That is a message and no stored format. The transferee pushes each once more, and may drop its loose keys 0.45 s after it takes over.
`a_planned_transfer_does_not_give_a_silent_anchor_all_of_its_time_again` is the test.
