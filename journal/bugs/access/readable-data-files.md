# Every user of the machine could read the data

A node's files and a backup's were made with the usual mode, which lets anyone read them.

It was found by looking at a data directory, and has no script. RocksDB and raft-engine take no mode for their files, so `node`, `salvage` and `backup` now set the process's umask.
A node also closes its directory to others as it starts, which covers older files. `a_nodes_files_are_private_to_their_owner` shows both.
The cost is that a tool which copies those files must run as their owner, or as root.

At first that closed even a directory such as `/tmp`, if root gave it as `--dir`, and so shut every other program out. One with the sticky bit is now left alone,
as `a_directory_that_everyone_shares_is_not_made_private` shows.
