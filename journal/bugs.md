# Bugs that tests found

## `init` gave way to a rival that was already dead

- **Symptom:** a founder crashed midway, the next `init` was refused with "another init is under way", and no cluster formed.
- **Cause:** a node gave up its own `init` on receiving any claim, and the dead founder's claim was still on its way.
- **Fix:** it grants the claim and carries on; its canvass then finds out whether that founder is still trying.
- **Guard:** placement's `a_founder_may_crash_or_lose_its_disk_at_any_moment`.

## Leaders stayed uneven after a restart

- **Symptom:** one worker thread led three shards and another one, for ever.
- **Cause:** the two shared no shard, and the planner considered only single handovers.
- **Fix:** it searches for a chain of handovers. Two smaller faults of balance are in [placement.md](placement.md).
- **Guard:** placement's `a_short_absence_moves_leaders_but_no_replicas`.
