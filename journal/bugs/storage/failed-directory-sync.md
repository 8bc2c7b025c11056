# A failed sync of the log's directory aborted the node

A failed sync of the log's directory made the node abort and blame a bug, and it now exits with advice, as it does after any other failed sync.

**How it showed.** After an `EIO` from that sync, as a new log file was begun, the node logged "this is a bug" and aborted. It started again, and had lost nothing.

**The cause.** raft-engine syncs its directory by itself, and not through the file system that it is given. It panics if that fails, and a panic aborts.

**The fix.** The panic hook knows that panic by its place and its message. It logs the usual advice, and ends the process at once with status 1. Nothing more is written or acknowledged, as after a kill.

**The tests** are the script `failed_directory_sync` and `a_failed_sync_of_the_logs_directory_is_told_from_a_bug`.

**Wrong guesses.** None. Syncing the directory ourselves beforehand would not do, since the error may strike only the second time.

**The cost.** The node does not flush its engine first, so its next start replays more. If a later raft-engine moves that code, the node aborts again, and only the script would show it.
