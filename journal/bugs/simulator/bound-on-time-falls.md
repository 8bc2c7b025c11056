# The check of a script's restart took the time for monotonic

This was a fault of the simulator. In seed 742 of `560ac33f`, a block's keys expired 12 ms later than the check expected.

**The cause.** A queued block whose script needs several shards starts again in its session, and its lifetimes then count from the last time that the session was told.
The check allowed any time from that of the block's first request to that of its last. But those are a node's upper bounds on the time, and one fell by 24 ms when the node heard from more clocks. So a time that was told between the two requests lay above both.

**The fix.** The check also allows the times that the session was told between those requests, and no later ones.

**It can also fall below the first.** In seed 8200815 of `8ef13f52`, a node with a wrong clock heard from the others just after a block's first request, and its bound fell by 5 ms. The block started again within a millisecond, so its key expired 5 ms sooner than the check allowed.
The check now accepts a lower time too, but only if the session was told exactly that time after the first request.
