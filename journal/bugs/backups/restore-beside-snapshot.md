# A client's snapshot kept a restore from starting

A restore waited until each empty shard was idle, which a client could prevent for ever, so a claim now ends the shard's snapshots and turns new requests away.

**How it showed.** In `tools/defects/restore_beside_snapshot.py`, a client sends `SNAPSHOT BEGIN` to an empty cluster. `tallyport restore` then printed nothing, and after a minute failed with `UNKNOWN`. Without the snapshot it takes under a second.

Six clients that kept sending a block of 50 `GET`s and a `DEL` of a missing key had the same effect, as `tools/defects/restore_beside_clients.py` shows. No data was lost, and no client saw part of a backup.

**The cause.** `Restoration::inspected` answered an inspection or a claim only if the shard had no pin and no other request under way, and no batch had closed meanwhile. Otherwise it dropped the request, and the command sent it again until its time ran out.

**The fix.** An inspection changes nothing, so it [is answered](../../../core/shard/src/backup/restore.rs) however busy the shard is. A claim that finds the shard empty releases its pins. If requests are under way, the leader refuses new ones for two seconds, and the next copy of the claim finds it idle.
The claim itself is still logged only by an idle shard, so a write that was under way and leaves a key or an outcome still refuses the restore.

**The tests** are `a_claim_ends_a_snapshot_and_an_inspection_does_not` and `a_shard_that_always_has_a_write_that_changes_nothing_is_claimed`. `a_busy_shard_serves_again_if_its_claim_is_not_repeated` checks that the refusals end.

**Wrong guesses.** The claim could be logged first and checked afterwards, but a successor could not then tell a checked claim from an unchecked one without a new format.

**The cost.** A snapshot of the empty cluster gets `SNAPSHOTLOST`. An empty shard whose claim is then refused or abandoned may have refused its clients for two seconds. No format changed.
