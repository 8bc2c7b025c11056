# A short audit is lost if balancing has already waited for others

This bug is open: a move for balance waits for snapshots for 30 seconds in all, so one that begins near the end of that time is lost.

**Who found it.** A review of [the wait](../../decisions/pinned-snapshots.md).

**How it shows.** A snapshot that begins beside one that is 29 seconds old gets `SNAPSHOTLOST` within 11 seconds, with no fault.

**The cause.** The time counts from the first wait, or else overlapping audits could keep a hot shard in place for ever.

**No fix has been tried.** While snapshots overlap, any move loses one. A new snapshot would have to wait for the move, or be handed over with the leadership.

**The test** is `a_short_snapshot_is_not_lost_although_balancing_has_long_waited_for_another` in [`pins.rs`](../../../tools/simulator/src/scenarios/pins.rs), which is expected to fail.
