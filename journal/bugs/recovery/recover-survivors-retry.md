# `recover` listed a survivor's open intent and not its retry

`tallyport recover` could list a survivor's write only as not applied although that survivor had applied a retry of it, so an operator would have made it twice.

**How it showed.** It was found by reading, and then shown in a story. An anchor refuses a transfer, the `Release` to a participant is lost, and the retry passes the old intent and commits.
A replica of the participant stops there, and is later its only survivor. The anchor is healthy, and has trimmed its log since. So it lists the old intent as in doubt, and the add was shown only as not applied.

**The cause.** A shard [names the applied retry of an open intent](recover-open-beside-retry.md), but did so only if the intent's anchor was rebuilt. Otherwise it cannot know whether the intent will be listed at all.

**The fix.** The [survivor](../../../core/shard/src/loss_scan.rs) describes the retry in either case. The [report](../../../core/placement/src/quorum_recovery/report.rs) shows it if an earlier attempt of the transaction is listed.

**The tests** are `nor_if_it_is_a_survivor_that_has_applied_that_retry` and `a_survivors_applied_retry_is_listed_if_and_only_if_its_open_intent_is`.

**Wrong guesses.** None.

**The cost.** Such a retry counts towards a shard's 5,000 findings, even if it is not listed. No format changed.
