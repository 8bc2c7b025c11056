# A crash as a log file was begun got a healthy disk called damaged

A crash that left the newest log file without a header made a later start call the disk damaged, and hid that file's writes from `salvage`, but both now read it.

**How it showed.** Nodes were killed under load while their file operations failed at random. A lone node came back, served, was restarted, and then refused its own disk for good:
a file "does not follow on from the file before". A kill or a power cut between the making of a file and its header is enough. A node with peers was needlessly refilled.

**The cause.** raft-engine empties such a file and begins it again in its first format, whatever format it was asked for. That format leaves the file's number out of its checksums.
Our own reader knew only the second, so it saw no write in that file. Once the log had gone on to the next file, and until that one was purged, [the check that files follow on](../backups/restored-over.md) saw a gap.
`salvage` skipped the same writes, although they had been acknowledged.

**The fix.** The reader takes the format from the file's header. That also opens the disks that already have such a file. raft-engine never recycles one, so it has no leftovers that could pass for new writes.

**The tests** are `a_crash_as_a_log_file_is_begun_is_not_damage_at_any_later_start`, `a_file_that_a_crash_left_empty_is_read_once_it_has_been_written` and the script `empty_log_file`. The mutant is `log_first_format`.

**Wrong guesses.** None. The first start after the crash always succeeds, so a test must write on into another file and start again.

**The cost.** None.

**A damaged header.** `salvage` still skipped such a file if its header was damaged, as an independent model's review noted. It now tries each write with the file's number and without. `a_file_that_a_crash_left_empty_is_read_though_its_header_is_damaged` failed before that.
