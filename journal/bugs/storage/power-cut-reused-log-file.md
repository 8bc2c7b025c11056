# A power cut left a reused log file under its old name

A file was overwritten before its new name was durable, so the next start called the directory damaged, and the folder is now synced first.

**Who found it.** An independent model's test of disks, within about 20 random power cuts.

**How it showed.** In `tools/defects/power_cut_reused_log_file.py`, three nodes lose power just as one goes on to its next log file. That node said "Log item offset is smaller than log batch header length", and the other two waited for it for ever.

**The cause.** raft-engine renames a purged file, writes and syncs a header, and only then syncs the folder. Tallyport clears the rest of the header's page, so the device could hold the old name with its first write erased.

**The fix.** [`rename`](../../../shell/storage/src/log/files.rs) syncs the folder, and a failure of that stops the disk.
The storage's other renames were read too: of the identity, the quarantine, files that are set aside, a migration's draft and the log's end at a start. None overwrites a file whose old name could come back.

**The test** is the script.

**Wrong guesses.** None.

**The cost.** Each new log file takes one more sync. That is once in 32 MiB of log at the usual sizes, and once in about 3 MiB with `--memory 256MiB`.
