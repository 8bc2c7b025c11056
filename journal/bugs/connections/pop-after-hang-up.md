# A client that had hung up popped a later job

A blocking pop with over 64 KiB of input behind it never noticed that its client had gone, and took an element that then reached nobody.

**Who found it.** An independent model's test of connections.

**How it showed.** In `tools/defects/pop_after_hang_up.py`, a worker sends `BLPOP` and 70 KB more, and exits. A job that is pushed three seconds later disappears.

**The cause.** Only a read noticed the end of the stream, and a session that holds a full buffer is not read.

**The fix.** A blocking command ends as soon as the socket knows of a hang-up, or TLS has had a `close_notify`. The input behind one that waits is moved to the disk, like that of a client that is not reading, so the end of the stream can always arrive.

**The test.** The script, and `a_pop_stops_waiting_when_its_client_hangs_up_behind_any_amount_of_input`.

**Wrong guesses.** The socket's event alone would pass the script. But with a few megabytes more, the end of the stream stays in the client's kernel, behind a closed window.

**The cost.** Input behind a waiting pop uses the spool, and is refused if that is full. No format changed.
