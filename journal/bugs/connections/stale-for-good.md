# A pause makes a node refuse a stream of writes until it stops

After a pause, a connection that streamed writes without IDs had them refused without end. Such a connection is [ended after nine seconds](backlog-outlasts-refusal.md), so that its client connects again. The rest of this entry is from before that.

**How it shows.** In `tools/defects/stale_for_good.py`, a client streams writes as fast as its node takes them. Ten seconds after a pause of three, the healthy node still refuses every one. The script is expected to fail.
The same goes for [any other connection that is never quiet](stale-for-minutes.md).

**The cause.** Input is stale until there is [evidence that its backlog has ended](late-huge-backlog.md), and such a stream gives none.

**Why no design has both.** Suppose that a node runs some write of the stream, which ends at byte N. Take a second client, which wrote the same N bytes while the node was paused, gave up, and set that key through another node.
Both kernels have more to send at every moment up to byte N, so both send the same segments at the same times, and both clients may take the same replies. The node must therefore run the abandoned write too, over the newer value. Nothing tells it how much a client can hold.

**What was tried.**

- Ending a backlog after 16 MiB made this script pass, and [ran the end of a longer one](late-huge-backlog.md). Any other number does the same.
- Hanging up makes a client connect again, but [some then send their whole pipeline again](resent-after-hang-up.md), with the writes that had committed.

Both give wrong answers, while a refusal has no effect, and says how to get out. Writes with IDs are not refused.
