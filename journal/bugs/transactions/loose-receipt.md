# A forged batch with an ID ended a node

A participant that dropped its loose keys could keep a lock on a receipt that it no longer held in memory, and it now drops that lock too.

**How it showed.** Seed 136 of `no_forged_message_of_the_commit_protocol_causes_a_panic` panicked in a scan. It takes a forged message from a peer, since no batch has an ID.

**The cause.** The locks to keep were chosen by name. The receipt's stayed if the ID was also the name of a tied key, but the new plan did not pin it, so it was evicted under its lock.

**The fix.** The receipt's lock [always goes with the loose keys](../../../core/shard/src/txn/intents/loose.rs).

**The test.** That seed.

**Wrong guesses.** None.

**The cost.** None.
