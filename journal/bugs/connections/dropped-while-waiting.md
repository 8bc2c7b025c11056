# A leader that could not serve yet dropped writes in silence

A leader with too many messages waiting dropped the rest without a word, so a write could end in `UNKNOWN` although no node or link had failed.

**How it showed.** Seed 550005283 of the simulator has two nodes whose wall clocks jump, no other fault, and no room for messages that wait. A write got `UNKNOWN`, and had not run at all.

**The cause.** A leader serves nothing while it loads its records, or until it has read another clock after a jump of its own. Up to 1,024 messages wait meanwhile, and the rest were dropped.
The leader answered a ping a moment later, so the coordinator saw no reason to send the Decide again before its timeout of half a second. A second jump took that copy too, and there was no time for a third.

**The fix.** The sender of a message that finds no room is told that this replica does not lead. It then pings, as it does in an election, and sends again as soon as the shard answers.

**The test.** The scenario `a_write_that_cannot_wait_for_its_leader_to_learn_the_time_is_sent_again_at_once` fails without the fix, since its write waits for that timeout.

**The wrong guesses.** The Decide seemed to be parked in the shard, for memory or for a reading of the clocks. But a parked job is refused at its deadline, and this one was never answered.

**The cost.** A small reply to each message that finds no room. Its coordinator also starts again those of its attempts whose Prepares did find room. No format changes.
