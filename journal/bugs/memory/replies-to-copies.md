# The replies of one turn took a node far beyond its memory

The clients' memory was checked only when a turn ended, and it is now also checked as large replies are written.

**How it showed.** In `tools/defects/replies_to_copies.py`, four connections each send 16,000 copies of one small `TXN` that reads 60 KB. That took a node of 256 MiB to 535 MiB.

**The cause.** A connection may have as many `ASYNC` commands in flight as would fit if their replies were like the last few. Other requests are answered a window at a time, but the copies of one ID share a call, and are all answered at once.
The connections that held too much were closed only after that.

**The fix.** A connection with more than 4 KiB of output is counted after each reply. If the clients then hold twice their share, those that hold most are closed at once.

**The test.** `the_replies_of_one_turn_cannot_take_many_times_the_clients_memory`.

**Wrong guesses.** Closing at the share itself would close connections whose replies the same turn would have sent.

**The cost.** A few additions for each such reply.
