# A former leader's late answer lifted the hold for a rebuild

An answer from before the hold passed for proof that the group had a leader, so a hold now begins a new round of questions.

**Who found it.** A review of [the hold](wait-ends-under-plan.md) argued it. It was then shown among scripted replicas, and never on real processes.

**How it showed.** A leader's answer was delayed until that leader had restarted and the asker was held. The asker then helped to elect a leader under the plan.

**The cause.** The hold discarded the leaders' answers that had come, but kept the nonce. A second hold of the same replica discarded nothing.

**The fix.** Every hold discards them, and draws a new nonce. A claim that is under way is therefore made again, which costs two round trips.

**The test** is `nor_does_an_answer_that_a_former_leader_gave_before_the_hold`.
