# A small window hid a large backlog

If a paused node's sockets held less than 32 KiB, an abandoned write without an ID that came over a slow link could replace a newer value.

**How it showed.** In `tools/defects/late_small_window.py`, `tcp_rmem` has a default of 32,768, and a client on a link of 1 Mbit/s abandons a pipeline of 400 KB. Its last write replaced a newer value.

**The cause.** A backlog was stale until its client was quiet only if one read had 32 KiB. Any other was stale for a second.

**The fix.** All that has gathered is [compared with the socket's own window](late-huge-backlog.md). That entry has the cost and the wrong guesses.

**The tests** are `what_gathered_ends_a_backlog_only_if_it_left_the_window_open` and `writes_that_a_closed_window_held_back_during_a_standstill_are_refused`.
