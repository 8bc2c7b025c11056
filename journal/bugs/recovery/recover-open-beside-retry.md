# `recover` listed an open intent and not its retry

`tallyport recover` could list a write only as not applied although a retry had applied it, if the intent of the first attempt was still open.

**How it showed.** It was found by reading, and then shown in a story. An anchor refuses a transfer, and the `Release` to a participant is lost. Adds commute, so the retry passes the old intent and commits.
The anchor loses its majority before that intent is pushed. The listing said that the add was not applied, so an operator would have made it twice.

**The cause.** A participant [lists the retry of an attempt that it has listed](recover-hides-retry.md), but it listed open intents only after it had read its whole log.
That became likelier when the listing stopped believing [a refusal that may not be committed](recover-revived-refusal.md).

**The fix.** A [scan](../../../core/shard/src/loss_scan.rs) remembers the retries that its shard has applied or anchored, and lists one beside each open intent of the same transaction.

**The tests** are `an_open_intent_is_not_only_listed_as_aborted_if_its_retry_has_been_applied` and `nor_if_its_own_shard_has_anchored_that_retry`.

**Wrong guesses.** None.

**The cost.** A scan holds 32 bytes for each retry in the log. No format changed.
