# Undoing made an expiring key permanent

`undo.py` made keys anew, without their expiry times.

**How it showed.** In `tools/defects/undo_drops_expiry.py` a swap in an expiring hash is reversed, and so is a payment from a counter that has expired since. Both keys then last for ever.

**The cause.** The script checked only strings that it overwrote. A reversal can also empty a hash for a moment, or add to a key that is gone, and a `TXN` cannot set an expiry time.

**The fix.** The script refuses a transaction if any of its keys expires now, or has had an expiry time since, which the key's history shows. It also refuses if that history no longer reaches back to the transaction. While there, `mint` was allowed to be negative, without which no chargeback could be reversed.

**The test.** `test_undo_does_not_make_an_expiring_hash_or_an_expired_key_last_for_ever` and `test_undo_reverses_a_chargeback`.

**Wrong guesses.** A guard that the key still exists would refuse to give back the last item of an inventory, since taking that item deleted the hash.

**The cost.** The script reads the history of each key that is not a balance. No guard can test an expiry time, so one that is set between that check and the reversal's commit is not noticed.
