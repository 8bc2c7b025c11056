# A write that the network holds back can overtake a redirected read

A write that was delayed for over two seconds behind a `MOVED` got no reply, and could be sent again and run first. `MOVED` is gone, and such a node [closes its port](../../decisions/closing-when-cut-off.md). The rest of this entry is from before that.

**How it shows.** In `tools/defects/overtaken_on_the_wire.py`, a `SET` reaches a cut-off node four seconds after the `GET` before it. The connection has been closed, the client sends both again, and the `GET` returns what the `SET` wrote. The script is expected to fail.

**The cause.** Nothing tells a node when its client has finished with a redirected command. [It waits for two seconds](overtaken-redirect.md), and any other time would only move the bug.

**Why no design has both.** A late write looks like one that was sent after the redirected command was answered elsewhere. If the node ever runs it, or ever closes the connection, the write may come first.
If it refuses for good, a client that keeps the connection can never use that node again. Even that would not be enough, since the network can break the connection just after the `MOVED`, with the same result.
Only a node that never redirects is safe, and it [leaves most stock clients](write-after-moved.md) on a node that is cut off, although their shards are serving.

**What can be done.** Do not let a client resend what was unanswered when its connection ended, which can also repeat writes. A connection that has sent `READONLY` has no read redirected, and the ordinary port redirects nothing.
