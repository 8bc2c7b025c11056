# A stalled coordinator made the listing of `recover` untrue

A coordinator could have a write applied that `tallyport recover` had listed as not applied, or leave a transaction half applied that was not listed at all.

**How it showed.** It was found by reading, and then shown in the simulator.

- An anchor commits, tells only the coordinator, and loses its majority. The participant asks the coordinator, which does not hear until the listing has been made. The write is then applied. An operator would have made it a second time.
- A participant prepares and loses its majority, and the Decide to the healthy anchor is held up for three seconds. If `recover` is started at once, the commit comes after the audit, and nobody is told that its other part is lost.

**The cause.** The listing was a prediction from the logs alone. Shards refuse a coordinator's word only from the change of the map, two seconds after the listing, until the rebuilt group has settled.

**The fix.** The [run](../../../core/placement/src/quorum_recovery.rs) asks the surviving coordinator of each intent in doubt to give it up, and then audits that shard again. A coordinator that is still at work on the attempt refuses, and so does
one that knows of a commit which a healthy shard is about to ask for. The run waits for those, and the write is then listed as applied. Any other forgets the attempt, so it can never speak for it.
No audit begins until the lost nodes have been silent for over four seconds, after which [no anchor commits](../../../core/shard/src/api.rs) an attempt from before the loss.

**The tests.** The simulator's scenarios `a_coordinator_that_stalls_during_a_recovery_applies_nothing_that_is_listed_as_not_applied` and `a_decide_that_arrives_during_a_recovery_leaves_nothing_half_applied_and_unlisted`
each fail without their half of the fix.

**Wrong guesses.** A late Decide was expected to commit on the *rebuilt* anchor too, but by then its attempt is too old. Having the participant refuse the coordinator's word from the audit on would not outlast a change of leader,
and a listing that is never accepted would keep its keys blocked.

**The cost.** The listing takes 2.6 seconds longer, and shards with intents in doubt read their logs twice. A coordinator that stays stalled holds the command up, which names its node. There are two new messages, in format 13.
