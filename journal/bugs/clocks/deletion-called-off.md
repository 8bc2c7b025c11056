# A snapshot showed a key whose time had passed

**Fixed.** A deletion that a clock calls off now voids the pass over the index that reported its key. The product was wrong, and the check was right.

**How it showed.** Seed 9200149 of `5f3660e8` broke `Durable`. A pin said that all keys had gone through some time, but an earlier key was deleted only three seconds later, by the next leader.

**The cause.** A pin or a count waits until a pass has reported every overdue key, and each deletion has ended. A deletion loads its key, and then looks at the time again, since the key's expiry may have changed.
But the time that has surely passed can fall, as when clocks come into dispute. In that seed the key was reported and loaded, and its deletion then ended with no effect. The pass still counted, so the key stayed in the snapshot. `DBSIZE` could count such a key too.

| option | verdict |
|---|---|
| Delete the key, since it was overdue a moment ago | Argued. The clocks have just taken that back, and a deletion cannot be undone. |
| Void the pass whenever a deletion finds its key alive | Argued. Keys that are made again as they expire, as a rate limiter's are, would keep every count waiting. |
| **Void it if the key's time is no later than one that was reported** | Chosen. |

The tests are `a_pin_has_no_key_whose_deletion_was_called_off_by_a_clock` and the one after it. The mutant is `expiry_called_off`.
