# A log file whose status could not be read was left out

If asking for a log file's status failed at a start, the node went on without that file, and called its disk damaged or lost its last write, but it now stops with an I/O error.

**How it showed.** File operations were made to fail at random. After an `EIO` from `statx`, a node said that its log lacked entries, and a moment later started on the same files.
A unit test then showed worse. If the newest file holds one write, and the watermark has not reached it, that looks like a torn write, and the disk opened without it. That loss was not seen on real processes.

**The cause.** raft-engine lists the directory, and skips whatever `Path::is_file` denies. That is also false after any error.

**The fix.** Recovery lists the log's files itself, and the file system that raft-engine is given notes which of them it opens. One that is left over is a failure of the machine, before any verdict on the log.

**The tests** are `one_that_is_there_and_is_overlooked_is_neither_damage_nor_a_torn_write` and the script `overlooked_log_file`. The mutant is `log_overlooked`.

**Wrong guesses.** None. Asking for each status beforehand would not do, since the error may strike only the second time.

**The cost.** Each start lists the directory twice more.

**Also seen.** If a sync of the log's directory fails as a file is begun, raft-engine panics. The node aborted, and [now exits with advice](failed-directory-sync.md).
