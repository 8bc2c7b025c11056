# Keys that expired used up the reserve of full disks

Each expiry leaves a record while history is on, and those that no request needs now wait while the reserve is short.

**Who found it.** An independent model's test of [the ration of history](expiries-eat-the-reserve.md).

**How it showed.** In `tools/defects/expired_keys_eat_the_reserve.py`, 300,000 keys expire on full disks. `GET`, `DEL` and `HISTORY DISABLE` then got `OVERLOADED`.

**The cause.** Expiries were exempt, on the wrong guess that the rows which they free make room for their records. The record is written at once, and the rows go only with a compaction.

**The fix.** The [sweep](../../../core/shard/src/leader/control.rs) begins no expiry while changes are recorded and the reserve is short or unknown. A request that meets an overdue key still expires it, so no such key is seen.

**The tests** are the script and `short_of_its_reserve_a_shard_with_history_expires_only_the_keys_that_are_asked_for`.

**The cost.** Meanwhile, whatever waits for the sweep, such as `DBSIZE` and `SCAN`, is refused.
