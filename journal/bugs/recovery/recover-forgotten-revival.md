# A second `recover` accused a transaction that the first had made whole

A second `tallyport recover` could call a whole transaction half applied, if the first had revived one of its attempts.

**How it showed.** Disaster seed 640005518 of the simulator failed at `3c3339b`. The first listing rightly had the transaction in doubt. A power cut then called for a second recovery, which called it half applied.

**The cause.** The anchor's survivor was a deposed leader, and [revived the first attempt](recover-revived-attempt.md), while the participant had applied the retry. By the second recovery the anchor had dropped the first attempt's record. Its GC threshold lay between the two attempts, since a clock had leapt, so the retry seemed to be lost with nothing in its place.

**The fix.** A [scan](../../../core/shard/src/loss_scan.rs) lists such a retry as in doubt if the survivor's threshold has passed its first attempt.

**The test** is `so_it_is_if_that_survivor_may_have_forgotten_such_a_commit`. The seed passed with this fix alone.

**Wrong guesses.** None.

**The cost.** A retry that really is half applied is listed as in doubt if the threshold lies between its attempts. Its parts are shown as before. No format changed.
