# A recovery denied a write on the evidence of one attempt

`tallyport recover` could list a write as not applied although a retry, a resend or a smaller batch had made it, so an operator would have made it twice.

**How it showed.** It was found by asking what four earlier bugs had in common, and then shown in stories. In one, a retry passes the first attempt's open add and commits, and the participant's log is trimmed before the recovery.
In the others the write is made again by another transaction, as a client's resend is. The simulator's disasters have neither resends nor parts that are only adds.

**The cause.** The listing proved that an attempt had not made a write, and told the operator that it had not been made. The fixes for [a hidden retry](recover-hides-retry.md), [an open intent](recover-open-beside-retry.md), [a survivor's](recover-survivors-retry.md)
and [a known one](recover-known-retry.md) each found one more place to look for a retry. Not to find one proves nothing.

**The fix.** The [proof](../../../core/shard/src/loss_scan/later_writes.rs) is now taken from the key. A write is called not applied only if the log shows that nothing has written its key since another transaction first could, and no other open intent may yet do so.
For an add that is from the intent's creation, and for any other write from its end. Without that proof the write is shown as `applied only if it was retried or resent`, and its transaction is in doubt. A retry that is found is still shown.

**The tests** are `an_add_is_not_denied_if_the_log_may_have_lost_its_retry`, `an_open_intents_write_is_denied_only_while_nothing_else_can_have_made_it`, `an_aborted_write_is_denied_only_until_its_key_is_written` and `a_write_that_may_have_been_repeated_is_not_called_not_applied`. The mutant is `recover_unproved_denial`.
The simulator accepts the new state for a fresh key only beside a line that shows the retry. At first it took that state alone for a claim that the key is present, and so would have passed a hidden retry.

**Wrong guesses.** None.

**The cost.** An aborted add to a busy counter is seldom called not applied any more, so the operator must know whether the transaction was sent again. The JSON has a new state, `maybe_repeated`. A finding has one more field, and the format between nodes is 15.
