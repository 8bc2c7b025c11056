# Threads and sockets

**Conclusion.** Each worker is one thread with one poller, and sends nothing until its turn ends, so that a system call carries many messages. Three details below are superseded.
A node [no longer erases a bad disk by itself](damaged-disks.md), workers [pause between turns](cpu-per-trade.md#naps), and heartbeats have [their own connection](slow-links.md).

## The problem

A study made before the server was written sent 128 bytes over loopback TCP. That cost 3.2 to 3.6 µs of CPU with both ends on
one thread, 26 to 44 µs when the receiver had to be woken, and 0.1 µs with 32 messages to a write. Raft costs about 1 µs an entry.
So the server's job is to make few system calls and fewer wake-ups, and to stay that way with 1,000 peers.

Unless a figure is given, an option below was argued and not built. All figures are from a 32-core machine that was
busy with other work (load average 35 to 200), so they show orders of magnitude and no more.

## A turn

Each worker has one thread and one poller. A turn reads every ready socket once, runs the worker, and then makes one hand-off to the
disk, one to each sibling and one write to each peer and client. An async runtime was passed over because it decides when a task
runs, and the whole point is that nothing is sent until the turn is over.

- A short read proves that the socket is empty, so there is no second read to see `EAGAIN`.
- A sibling is woken only if it has said, under its mailbox's lock, that it is going to sleep.
- `epoll_wait` counts whole milliseconds. A shorter wait is a `ppoll` on the poller, which costs a second call only when something arrives.
  A timerfd would cost one whenever the deadline moved.
- Accepting, handshakes and signals are on the main thread, where a connection storm cannot delay a commit.

Not tried yet: sleeping on purpose between turns to make batches larger at middling load, and io_uring.

## Links

**One connection for both directions.** A connection each way is simpler, as nobody has to settle who dialled first. But TCP can then
never put its acknowledgement on a reply. Measured over 40,000 messages in ping-pong: **2.0 segments a message with a connection each way, 1.0 with one
shared**. When both ends dial at once, both send on the link that the lower node ID dialled, and the other falls idle and closes.

**Lanes.** A link between every pair of threads needs no hand-offs, but divides a pair of nodes' traffic among T × T packets. One link
for each pair of nodes fills packets best, but in a cluster of three it would pass everything through two threads. So the number of
lanes falls from T to 1 as peers multiply (`peers/lanes.rs`). It first aimed at four links a worker. Across machines that was too many: see [fleet.md](fleet.md).

**Dead links.** `TCP_USER_TIMEOUT` is Linux's alone, and sees nothing wrong when a proxy or a stopped process's kernel goes on acknowledging.
Pings would cost an idle link something. Instead a node that has heard a message and had nothing to say for 250 ms sends an empty frame, and a link that has
had no answer of any kind for 1.75 s is closed and dialled afresh.

## Stopping

The first version exited as soon as it led nothing, 31 to 117 ms after SIGTERM. In a rolling restart at 1,000 transactions a second no request failed, but the worst
second had a p99 of 155 ms for transactions and 289 ms for reads: other nodes' coordinators were still sending to the node that had gone. It now stays
400 ms longer to point them at its successors. The same exercise (one run, with a slightly different cluster) then gave 12 ms and 26 ms, though the slowest transaction still took 182 ms.

A node whose disk is old or damaged erases it and starts again in the same process, keeping its ports. There are two exceptions: a damaged disk on a node whose
`--join` names nobody else, which may be the only copy, and a fourth erasure within ten minutes.

## `tallyport dev`'s peer ports

An offset from the client port collides with a neighbouring cluster's ports. Ports chosen by the kernel can be taken by an outgoing connection while their node is down.
So a node's peer address is its client port on 127.0.0.2, which can collide with nothing that the client port would not. The offset remains for systems with one loopback address.

## What it costs

| | |
|---|---|
| `dev --nodes 3`, from nothing to ready | 0.7 to 0.9 s |
| `dev --nodes 1000` on 20 cores | 18.6 s, and then `status` answers in 0.04 to 0.3 s |
| one of those nodes, idle: median | 0.24% of a core, 35 MB resident |
| 99th percentile | 0.29%, 46 MB |
| the highest (presumably the shard map's leader, to which all report) | 16%, 87 MB |
| 10,000 connections, each after one `SET` | 58 to 99 MB in all |
