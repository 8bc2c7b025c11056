# Strangers took a node far beyond its memory through TLS

What TLS holds now counts against the clients' memory, and unfinished handshakes have a bound in bytes.

**How it showed.** In `tools/defects/stranger_memory.py`, 13,000 connections that never logged in took a node of 256 MiB to 484 MiB, with parts of records and of hellos.

**The cause.** Only a session's buffers were counted, and these bytes never reached a session. Handshakes were bounded only by their number.

**The fix.** A tunnel counts the bytes that it keeps, for users and strangers alike. A connection that has not logged in also counts for its own state, so strangers are closed even if they send nothing.
Unfinished handshakes may hold 8 MiB of what they were sent, and beyond that the one which holds most is closed.

**The tests.** `an_unfinished_hello_counts_as_buffered` and `strangers_that_send_nothing_are_closed_when_they_fill_the_clients_memory`. Only the script tests the bound on handshakes.

**Wrong guesses.** Charging a user's idle connection for its state would close connections that hold nothing which they could give back.

**The cost.** At 256 MiB, about 2,000 connections with TLS can be waiting to log in at once.
