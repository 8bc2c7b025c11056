# A client that quit after a pause never got its last byte

A node that had stood still kept the last byte of its replies, and the connection, for good if the client had sent `QUIT` and closed its sending side.

**How it showed.** In `tools/defects/quit_after_pause.py`, a client like `nc -N` sends writes and `QUIT` to a paused node. It waited for ever for the end of the last `+OK`.

**The cause.** That byte is [withheld until the backlog has ended](late-huge-backlog.md), which is judged only when the socket has been found empty. A session that is closing is read no more, so the end of its stream, or anything else behind `QUIT`, stayed there.

**The fix.** Nothing is withheld from a session that is closing, whatever the reason. It runs no further command, so it has nothing to show.

**The test** is `nothing_is_withheld_from_a_client_that_has_quit`.

**The cost.** None.
