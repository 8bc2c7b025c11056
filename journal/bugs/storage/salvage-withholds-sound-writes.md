# Salvage serves no write that follows a damaged one

This bug is open: if a shard's last copy has a damaged log, the sound writes after the damage are only listed.

**Who found it.** An independent model's review of the promises that had been narrowed. The runbook had said that `salvage` keeps every write whose checksum passes.

**How it shows.** One bit flips in the tenth of 1,000 writes, each of its own key. After `salvage` and `recover`, 990 sound ones are not served.

**The cause.** An entry holds rows as it left them, and nothing shows which keys the lost entry wrote.

**Why it is open.** To apply the later entries [can serve part of a transaction](salvage-drops-sound-writes.md). The log would have to say on which entries each one builds, which has not been tried.

**The test.** `tools/defects/salvage_withholds_sound_writes.py` is expected to fail.
