# A second `recover` left out a retry that its anchor knew

A second `tallyport recover` could list a write only as not applied, although a retry had made it, so an operator would have made it twice.

**How it showed.** Disaster seed 650014889 of the simulator failed, once in 25,000. The first listing was true. A power cut called for a second recovery, which called the whole transaction half applied, with two parts not applied.

**The cause.** The first recovery had [revived the first attempt](recover-revived-attempt.md) on the anchor, and had given it the retry's record too. So the participants disagreed with the anchor about the first attempt, and agreed about the retry. A scan named such a retry only if its anchor was not rebuilt.

**The fix.** A [scan](../../../core/shard/src/loss_scan.rs) names every applied retry of an attempt that it lists, whichever of the two was resolved first. The transaction is then in doubt, with both attempts shown.

**The test** is `a_retry_that_its_rebuilt_anchor_knows_is_listed_beside_the_aborted_attempt`.

**Wrong guesses.** It looked like [the bug before it](recover-forgotten-revival.md), but here the anchor had forgotten nothing.

**The cost.** None. No format changed.
