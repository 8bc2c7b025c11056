# A recovery listed a write as aborted that a retry had made

`tallyport recover` could list a write only as aborted although a later attempt of the same transaction had applied it, so an operator would have made it twice.

**How it showed.** One of 2,000 seeds of `simulate run --disaster` failed `TrueReasons`.

**The cause.** The survivor was a deposed leader, whose log had a commit that its group had refused. The participants had aborted that attempt, and listed it so.
The retry had another anchor, which was not rebuilt. That anchor listed its own part of the retry, but a participant looked only at intents whose anchor was rebuilt.

**The fix.** A participant that has listed an attempt also lists any retry of it that it has applied.

**The test.** `a_write_that_a_retry_has_applied_is_not_only_listed_as_aborted`.

**Wrong guesses.** The seed had just been given [batches](../transactions/long-hostage.md), but the transaction was an ordinary one.

**The cost.** None. No format changed.
