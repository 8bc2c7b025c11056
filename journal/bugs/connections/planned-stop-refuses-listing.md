# A listing of channels is refused after a planned stop

This bug is open. After SIGTERM of one node, `PUBSUB CHANNELS`, `SHARDCHANNELS` or `NUMPAT` on another can get `UNAVAILABLE`, once on each worker.

**Who found it.** An independent model's test of stock clients, in five of nine stops.

**The cause.** A listing that a node fails to answer is refused, since that node may only be slow, and the list would be partial. Release 0.2.0 gave the partial list. No worker is told that a node has stopped and has no subscribers.

**Why it is open.** No fix was tried. The [last round](planned-stop-closes-subscribers.md) comes only from workers that have published, and reaches one worker of each node. A fix must tell every worker, and take that back when the node returns, or its subscribers would go uncounted. The refusal has no effect, and the next listing is answered.

**The test** is `tools/defects/planned_stop_refuses_listing.py`, which is expected to fail.
