# Two of five voters waited for each other beside a sound majority

Among five voters, one that had moved and one that had rebooted each waited for ever for a credible answer from the other, so beyond a leader's majority any grant now counts.

**How it showed.** The shard map has five voters. B moves while C reboots, or both move. All five were up, and the other three served. But B and C stayed silent for good, so one more fault would have stopped the map.

**The cause.** Since [every voter must grant a claim](clone-among-five.md), each needed the other. But a replica that has moved is no credible witness, and believes none that has rebooted.

**The fix.** The leader and its majority must be credible, as before. From the remaining voter a grant is enough, since it is asked only to shut the original out.
Files that it has left behind know nothing of that grant. But they cannot be elected without [hearing of it from a witness](clone-beside-promotion.md).

**The test.** `two_of_five_voters_take_part_again_after_one_moves_as_the_other_reboots_or_moves` in [`copies.rs`](../../../core/replication/tests/group/copies.rs). The mutant is `doubted_grant`.

**The wrong guesses.** None. Now that votes carry the numbers, the remaining voter may not need to be asked at all. That has not been proved, so it still is.

**The cost.** None.
