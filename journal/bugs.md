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

## A restored disk was vouched for before it had caught up

- **Symptom.** Simulator: an acknowledged `ADD` vanished, and a later transaction ran as if the key were missing.
- **Cause.** A node restored from a copy heard from both other replicas and broke its silence. From then on only its memory
  stopped it from voting for a log shorter than the best that it had been told of, yet the node already cleared the disk's
  "restored" flag. It crashed, came back looking like an ordinary restart, gave up on the paused replica that alone held
  the commit, and elected the stale one.
- **Fix.** The flag is cleared only once every replica's own log has outgrown its witnesses' (`Report::vetted`).
- **Test.** `core/simulator/tests/seeds.rs`.

## A dead shard's queue made healthy shards refuse

- **Symptom.** Simulator, lost-majority drill: a write to a shard with a leader and a majority got `UNAVAILABLE` at once.
- **Cause.** A write waits for a hail if its shard has been quiet, and that wait shared one cap with the requests that
  were waiting for a leaderless shard. The dead shard filled it.
- **Fix.** The cap turns a request away only once its own shard has ignored a hail to all its replicas.
- **Test.** The same drill, in seeds that shrink `max_held`.

## A shard refused every write for hours after an election

- **Symptom.** Simulator, clocks hours apart: after a failover one shard answered every Prepare with "too old", for ever.
- **Cause.** The floor is raised from the births of aborted attempts, which are in neither the ceiling nor the highest commit.
  When the node with the fast clock restarted with a slow one, no clock in the cluster was above the floor any more.
- **Fix.** A leader that refuses an attempt as too old first raises its clock to the floor, and its reply carries that.
- **Test.** `core/simulator/tests/seeds.rs`.

## A copy to a lost disk blocked its own repair

- **Symptom.** Simulator: `decommission` waited for ever with "1 replicas left to move".
- **Cause.** The replica was being copied to a node that then lost its disk. That copy still counted against its leader's
  limit of copies at once, so the repair that would have replaced it never had a turn.
- **Fix.** Copies to nodes that are gone, or to replicas that are lost, do not count.
- **Test.** `core/simulator/tests/seeds.rs`.
