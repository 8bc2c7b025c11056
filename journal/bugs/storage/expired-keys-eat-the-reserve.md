# Keys that expired used up the reserve of full disks

Each expiry leaves a record while history is on, and those are now rationed once the reserve is short.

**Who found it.** An independent model's test of [the ration of history](expiries-eat-the-reserve.md).

**How it showed.** In `tools/defects/expired_keys_eat_the_reserve.py`, 300,000 keys expire on full disks. `GET`, `DEL` and `HISTORY DISABLE` then got `OVERLOADED`.

**The cause.** Expiries were exempt, on the wrong guess that the rows which they free make room for their records. The record is written at once, and the rows go only with a compaction.

**A fix that failed.** In `2f5bf60b` the sweep began no expiry while changes were recorded and the reserve was short or unknown. The script held, but another independent test found two worse bugs, so it was taken out.

- A pass over the index still counted as whole, so `DBSIZE` and a new snapshot showed keys whose time had passed (`held_expiries_are_seen.py`).
- Large values that had expired were never freed, so the disks stayed full (`held_expiries_keep_disks_full.py`).

**The fix.** An expiry is [charged as a delete is](../../../core/shard/src/limits/full_disk.rs), once its key is loaded, so one that frees more than it leaves always goes on.
One that the sweep cannot pay for is refused like any other, which keeps that pass from counting. One that a request has begun is never refused, since the request expects its key to be gone.
It can leave a debt instead, and requests that meet an overdue key are then refused before they begin one. The sweep and the requests have a bucket each, so neither starves the other, nor a cure.

**The cost.** While history is on and over half of a full disk's reserve has gone, keys whose time has passed can stay stored, though no request sees them. Counts, new snapshots and backups are then refused, and after some thousands so are requests for those keys. Disabling history, or any cure, ends that.

**The tests** are the script, those two, and `a_short_reserve_holds_back_the_expiries_that_history_would_record_and_shows_none_of_their_keys`.
