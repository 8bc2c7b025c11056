# `recover` credited an aborted intent with another's write

`tallyport recover` could list an aborted transaction as half applied, and show a write as applied that was never made.

**How it showed.** It was found by reading, and then shown in two stories. In each, one entry of a healthy participant's log has another transaction's write of a key, and then the abort of an intent on that key.
In the first, the intent is created between the two, and released at once since a guard has failed elsewhere. In the second, it is on a field of a hash, and the other transaction deletes that hash's last field.

**The cause.** The log does not say how an intent ended, so a scan looks for its keys among the rows before its deletion. It passed over another's row only if that had a version, and if the key could be shared.

**The fix.** A [scan](../../../core/shard/src/loss_scan.rs) passes over all rows from before the intent was created, and from before it was last noted that its hash had been emptied. That rule has since given way to [a mark in the log](recover-same-timestamp.md).

**The tests** are `an_aborted_intent_is_not_credited_with_a_write_that_came_before_it` and `nor_with_the_deletion_of_a_hash_that_it_shared`.

**Wrong guesses.** None.

**The cost.** None. No format changed.
