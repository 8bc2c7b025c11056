# One transaction made a shard give up its history

A record's size no longer depends on the cache, and nothing gives up history to make room for a record.

**How it showed.** In `tools/defects/history_erased.py` a block sets the expiry of 29 strings of 1 MiB, while another client reads two of them. The shard deleted all of its history, and the continuous backup ended.

**The cause.** A record's size counted a long string that the steps left alone, but only if it was in memory. So an intent that fitted in a log entry when it prepared seemed not to when it was resolved.
The shard took it for an intent from before history was enabled. Such a one must be applied although it has no room for a record, so history began again after it.

**The fix.** An overlay notes whether a step replaced its value. A long string that none did is neither counted nor recorded, wherever it is. An intent is measured once, when it prepares, and always gets its record.

That leaves the intent which prepares while nothing is recorded, and is too large for a record. The shard now logs that it is one, and does not begin to record until it has ended. The order to begin gets no answer meanwhile, and is sent again.

**The tests.** `long_strings_that_are_loaded_under_an_intent_cost_no_history` and `history_begins_only_when_every_open_intent_has_room_for_its_record`.

**Wrong guesses.** The size of the rows already left such a string out, by comparing the addresses of the old and the new value. That depends on the cache too, since a string that is copied twice shares its bytes with the first copy.
Always leaving room for a record would be simpler, but would halve the largest transaction for those who keep no history.

**The cost.** `HISTORY ENABLE` and the start of a backup wait for any open transaction that writes more than about 14 MiB on one shard. If its anchor has no majority, they wait for that too.
Giving a long string the expiry time that it already has is no longer shown as a change to the same value. The formats on disk and between nodes changed.
