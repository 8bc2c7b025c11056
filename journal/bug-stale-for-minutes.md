# A busy connection that wrote without IDs was refused for minutes

After a node had stood still, a connection that was never quiet for a second had its writes refused until it had sent 16 MiB.

**How it showed.** In `tools/defects/stale_for_minutes.py`, a connection carries two writes of 20 KB a second over a link of 1 Mbit/s, and its node is paused for three seconds. Fifteen seconds later all were still refused.

**The cause.** Silence and size were the only signs that a backlog had ended.

**The fix.** Commands that [arrive just as they were written](bug-late-huge-backlog.md) end it too, and writes with IDs are never refused. That entry has the cost and the wrong guesses.

**The tests** are `commands_that_arrive_as_they_were_written_end_a_backlog` and `a_busy_client_is_neither_hung_up_on_nor_refused_for_long`.
