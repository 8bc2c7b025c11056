# Salvage drops the sound writes that follow a damaged one

`salvage` ends a shard's log at its first damaged entry, so later writes whose checksums pass are lost too, and this is still open.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/salvage_drops_sound_writes.py`, one flipped bit in the only copy of a log costs 991 of 1,000 writes. `salvage` counts them as lost and keeps the old files, but no command reads them from there.

**The cause.** `Replica::from_log` stops before the first missing entry.

**The fix.** None has been built. Later entries may build on the missing one, so they cannot simply be applied. They could be set aside and listed.

**The test.** The script, which is expected to fail.

**Wrong guesses.** None.

**The cost.** None yet.
