# Many `KEYS` at once took a node far beyond its memory

A long key scan now takes room among the large reads, and ends when its names would fill a reply.

**How it showed.** In `tools/defects/keys_memory.py`, 200 clients that sent `KEYS` took a node of 256 MiB to 662 MiB.

**The cause.** A key scan gathered names from one shard after another, asked for no room, and gave its one permit back after the first shard.

**The fix.** A scan for more than 32 names takes room as if each were 4 KiB long, and keeps it to the end. If it must wait long for a leader, it gives up the room and the names together.
It stops once the names take as much memory as a read's reply may. `SCAN` then returns a shorter page, and `KEYS` and `FLUSHALL` say to use `SCAN`.

**The tests.** `long_scans_take_turns` and `a_scan_of_long_names_ends_once_it_has_as_much_as_a_reply_may_hold`.

**Wrong guesses.** Starting again whenever a leader is unknown would make a new coordinator rescan once for each shard, so a scan keeps its room for a brief wait.

**The cost.** A worker runs five scans of 100 names at a time, and one of over 256, and its large reads queue with them. `KEYS` and `FLUSHALL` are refused if all the names take more than a sixteenth of `--memory`, or 16 MiB if that is more.
