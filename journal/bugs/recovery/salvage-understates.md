# A salvage said that nothing was known to be lost when half the log was gone

`tallyport salvage` counted losses only against the records that survived, and it now also reports the writes that are missing from the log's end, and any record that is lost from within it.

**How it showed.** In `tools/defects/salvage_understates.py` a lone node loses the second half of its log, and with it 501 of 1,000 acknowledged writes. The salvage said of each shard that "no entry is known to be lost".

**The cause.** A shard's loss was the difference between its newest surviving header and its surviving entries. A lost write takes its header with it, so the difference was zero. That held for the end of the log, and for a quiet shard's last writes anywhere in it.

**The fix.** The salvage compares the last surviving write with `WITNESS`, and the surviving headers with that write's digest. If either differs, or `WITNESS` is lost, it says so, and gives each shard's figure as a lower bound.
A replica that may have lost entries is also marked as [rolled back](../old-disks/known-rollbacks.md), so two salvaged nodes do not vouch for each other.

**The tests.** `the_writes_that_are_missing_from_the_end_are_counted` and `a_quiet_replica_whose_last_writes_are_lost_does_not_pass_for_whole`, in [`salvage.rs`](../../../shell/storage/tests/disk/salvage.rs).

**Wrong guesses.** The count from `WITNESS` seemed enough, but says nothing of a hole in the middle. Counting the missing numbers there does not work either, since recycled files are missing too.

**What it cost.** Nothing. `WITNESS` is synced twice a second, so after a power cut the last moments can still be missing without a trace, and the command says that.
