# Announcements outran the claims of two rebooted replicas for ever

A third replica announced the claims of two rebooted ones faster than their slow link carried them, so each refused the other's for ever, and a claim is now announced only once its number is in use.

**How it showed.** Random reboots and slow links left three sound replicas without a leader in 3 of 20,000 stories. B and C reboot, and the link between them is slow. A restarts, or ends its own silence, while they are claiming. It was rarer before replicas [claimed twice](commit-between-grants.md).

**The cause.** A then announces the numbers that it knows on every tick, until they confirm. But it refuses their confirmations, which come under their earlier incarnations, and each refusal names the numbers too.
Neither message says whose claim a number is, so [news outran each claim](outrun-claim.md), and it was refused as taken.

**The fix.** For a number that it has granted and has yet to see in use, a replica passes on the number below. That still shuts out every incarnation that was shut out before the claim. The replica whose number it is still hears the true one.

**The test.** `two_rebooted_replicas_on_a_slow_link_take_part_although_the_third_restarts_meanwhile` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `announced_claim`.

**The wrong guesses** were argued, and not built. If an earlier incarnation could confirm an announcement, an original could do so for its clone. If the number were left out, the announcement of an earlier trust could be lost with it.

**The cost.** None. No format has changed.
