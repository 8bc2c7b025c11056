# Keys that expired used up the reserve of full disks

This bug is open: each expiry leaves a record while history is on, and expiries are not rationed.

**Who found it.** An independent model's test of [the ration of history](expiries-eat-the-reserve.md).

**How it showed.** In `tools/defects/expired_keys_eat_the_reserve.py`, 300,000 keys expire on full disks. `GET`, `DEL` and `HISTORY DISABLE` then got `OVERLOADED`.

**The cause.** Expiries were exempt, on the wrong guess that the rows which they free make room for their records. The record is written at once, and the rows go only with a compaction.

**A fix that failed.** In `2f5bf60b` the sweep began no expiry while changes were recorded and the reserve was short or unknown. The script held, but another independent test found two worse bugs, so it was taken out.

- A pass over the index still counted as whole, so `DBSIZE` and a new snapshot showed keys whose time had passed (`held_expiries_are_seen.py`).
- Large values that had expired were never freed, so the disks stayed full (`held_expiries_keep_disks_full.py`).

A sound fix must hold back only the expiries that free less than they leave, and must keep such a pass from counting.

**The tests** are the script, which is expected to fail, and those two, which must hold.
