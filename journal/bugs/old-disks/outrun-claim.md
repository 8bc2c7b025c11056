# Two rebooted replicas with a slow link between them never took part

Each of two rebooted replicas heard of the other's claim from the third before the claim arrived, and refused it as taken, so their shard never served, and the news now says whose claim it was.

**How it showed.** Two replicas of three reboot, or all three, and the link between two of them takes 60 ms longer than the others. No message is lost, and every disk is sound. In 20 of 20 runs the group had no leader after 30 seconds. At 40 ms it recovered. On three real processes, with 80 ms on one link, no shard served in the 25 seconds after a power cut. With the fix, all did within about two.

**The cause.** B claims an incarnation from A and C. A grants it at once. C, which asks A on every tick, learns the number from A's answer. When B's claim reaches C, the number is known and was granted to nobody, so it may be another copy's, and C refuses it.
B claims the next number, and the same happens again. Meanwhile C's own claims meet the same end at B, so neither ever stops asking.

**The fix.** An answer also names the request to which each number was granted. A replica that first learns a number from that answer grants it to the same request. That is just what it would have done if the claim had arrived at that moment, so each witness still grants each number to one request only.

**The test.** `two_rebooted_replicas_take_part_although_the_link_between_them_is_slow` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `outrun_claim`.

**The wrong guesses** were argued, and not built. An answer cannot leave out the claims that are not yet in use, since the asker may have granted one and forgotten it. Nor can a number that was only heard of go to the first who asks, since two copies could then both have it once the witnesses had been replaced.

**The cost.** Up to about 20 bytes for each member in an answer. The format between nodes is 14. A snapshot can still outrun a claim, but it ends, so that costs only another round. [An announcement did not end](announced-claim.md).
