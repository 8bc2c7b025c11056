# Callers that waited for their replies were refused for good after a pause

After a node had stood still, a connection that was shared by a few callers with long pipelines had every write refused for as long as it was busy.

**How it showed.** In `tools/defects/stale_for_callers.py`, four callers each send a thousand writes and wait for the replies. Ten seconds after a pause of three, a healthy node had taken none of a million.

**The cause.** A node [withholds replies](late-huge-backlog.md) so that such callers fall quiet, but only up to 64 KiB, which is 450 refusals. Beyond that it withheld one byte, which stops one caller, until the next caller's writes release it.

**The fix.** For the 2 seconds in which replies are withheld, a connection's output may grow to its share of the node's spare memory, and at most to 4 MiB. The evidence that ends a backlog is the same.

**The test** is `so_do_callers_whose_refusals_fill_many_buffers`.

**The cost.** That memory, and a wait of up to 2 seconds for more replies than before. No format changed. A node with many connections [still had the bug](stale-among-many.md).
