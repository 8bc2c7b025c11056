# The grid

`core/transport` carries every frame between nodes, in the server and in the simulator. [On 400 machines](where-the-time-goes.md#four-hundred-machines-on-the-grid) it carried the peak with 4,800 packets a second from each.

## The problem

On 400 machines Tallyport committed 385,000 of 600,000 trades a second. Every node sends to every other, so no messages share a packet, and the network is full.
A prototype played the same messages on the same machines. A routed trade took 548 ms on the mesh, which lost 4.4%, and 49 ms on a grid with echo, which lost 0.01%. [Where the time goes](where-the-time-goes.md) has the runs.

## The design

- **Layout.** A node links to its cell, and to the node with its place in each cell of its row and column. Cells fill a square of side 8 row by row, which then grows by a column and a row in turn, so a new cell only adds links.
  A node has at most 16 links among 135 nodes, 21 among 400 and 29 among 1,000. Up to 48 nodes are one cell, and so a mesh. When one of 396 nodes leaves, at most 68 links change.
- **Routes.** One breadth-first search, over the layout and the flood, gives the first hops of all shortest ways. In a whole grid those are the remaining dimensions, so uneven cells and dead links need no code of their own. A frame lists its relays and returns to none.
- **Echo.** A packet says how many its sender has read, and how long it held the last. That gives the turn to write, the round trip, a window of bytes, and the silence. The least gap is 25 µs for each link, up to 0.5 ms. The longest is two round trips, up to 0.5 ms for each link and 10 ms in all, or 1.5 ms for Raft, and the queueing that the node meets is added. A link may also write out of turn three times, and then once in 25 ms, unless the queueing is 10 ms or more.
- **Links in doubt.** After 0.1 s of silence plus its timeout, small frames go round a link. Nobody else is told, so a relay may try another in turn, up to the fourth hop.
- **Dead links.** An idle link is probed twice a second, and is dead after 1.75 s plus its timeout. It is trusted again once it has carried 9 KB, so one that loses only large packets stays dead. Each node floods its dead and extra links.
- **What strangers need.** Only neighbours read a greeting or meet a refusal. So a node's run travels in its report, ahead of its frames, and a node that no way reaches counts as having exited. Fences and histories were already checked by a frame's origin.
- **Lateness** is taken from the links' round trips, and gives the grace and the queueing that the probes in frames used to. A frame's head fell from 81 bytes to 68.
- **Minorities.** A node without a majority within four hops dials eight outsiders a second. The limit of hops is eight and not the prototype's six, since two such majorities always share a node.
- **Strangers.** Raft, large frames and pages ask for a direct link, and go by the grid until it is up. It is dialled only while the routes reach its peer.
- **Queues.** Control messages go first, then small frames, then large ones in pieces of 16 to 32 KB, which get at least half of a full link. Each of the three refuses new work at 8 MB and everything at 64 MB, on each link.

## Numbers

These are single runs of `examples/peak.rs`, in simulated time with a round trip of 2 ms, and with clients that keep to one node. Packets cost nothing there, so the table shows what the grid costs and not what it buys.
The mesh is the same code with one cell, and not today's pacer. Each message has its own frame, which overstates the bytes, and the mesh's packets in cells.

| nodes | trades a second | design | links | packets a second at each | KB a trade | trade, median / p99 ms | read |
|--:|--:|---|--:|--:|--:|--:|--:|
| 400 | 600,000 | grid | 21 | 11,200 | 26.2 | 26.1 / 32.1 | 10.5 / 13.6 |
| 400 | 600,000 | mesh | 399 | 54,200 | 12.9 | 13.0 / 19.7 | 3.4 / 8.0 |
| 40 | 600,000 | mesh, by default | 39 | 22,500 | 12.4 | 14.7 / 18.5 | 5.3 / 6.1 |

So the grid sends a fifth of the packets, for twice the bytes and twice the latency. The prototype had 15,700 packets, 22 KB and 22 ms. The example has not been run to its end with 1,000 nodes.

Each rule was then taken out by itself, among 135 nodes at 202,500 trades a second.

| | packets a second at each | trade | read |
|---|--:|--:|--:|
| the grid | 9,300 | 23.9 / 31.1 | 9.2 / 13.4 |
| no echo, and only the least gap | 38,100 | 15.8 / 19.0 | 5.1 / 7.4 |
| no shorter gap for Raft | 7,900 | 26.3 / 33.3 | 9.3 / 13.4 |
| neither end takes the turn when two packets cross | 8,100 | 25.3 / 34.7 | 10.4 / 16.3 |
| relays chosen without regard to when their links will be written | 9,300 | 25.0 / 33.4 | 9.8 / 14.9 |
| a mesh | 42,600 | 14.7 / 20.7 | 4.7 / 8.1 |

Echo saves three packets in four and costs a trade 8 ms. Where packets are free, the mesh is still quicker at this size, so real machines must settle the size at which the grid begins.

Those rows are from before the wiring. With the writes out of turn and the shorter head, the first is 9,850 packets, 23.7 / 31.1 and 9.0 / 13.4.

**Instructions.** Callgrind counted `examples/peak.rs` among 54 nodes at 81,000 trades a second, which is 685,000 hops. Sending, receiving and polling took 1,720 instructions a hop, with the example's own queue of events and its allocations. Keeping a lane as packet bytes, and choosing relays from cached gauges, made that 1,370. The choice itself fell from 1,070 instructions to 500, and the write of small frames became one copy. The two were not measured apart.

**Three changes after the profile of 400 machines.** A relay now copies a frame straight from its packet to its next link. In `examples/peak.rs`, among 135 nodes with about three frames in a packet, reading fell from 323 million instructions to 213.
The counts of synced writes lie side by side, and are compared without branches. The standby pauses as the workers do, since on starved machines it took up to 0.4 of a core. Neither of those two was measured by itself.

## In the simulator

Each node runs the real transport, over connections that stall and resume as TCP's do. In 40% of seeds the nodes are dealt into two cells, so that four or five of them relay, and a node that loses two links must make bridges.
Storms still lose, delay and repeat single messages, above the transport. A link that is choked to a hundredth of a real one keeps its old model of a queue, since packets and windows do not scale. So the seeds do not show how the transport itself behaves below about 1 Mbit/s.

## What failed

- **Choosing only among the shortest ways** ("Add the grid, a transport that nothing uses yet"). From a row that is not full, the only shortest way can pass through the frozen relay. Among 135 nodes, 16 of 30,000 frames were still lost after it had been noticed, and a slow relay still added its 60 ms. A frame now takes a longer way if all its first hops are late.
- **Routing by one's own map alone.** With 9 new nodes, 12 that changed cells and only some nodes told, frames took all eight hops. Using the links that only the peer keeps left 6 of 741,000 frames lost, over 36 seeds. Going on using and reporting former links for 30 s left none lost, though 2 took eight hops.
- **Keeping to a link until it is dead.** That is 1.75 s, where the link monitor had a relay in 0.3 s, which was before any election. Hence the links in doubt.
- **Strict turns.** With round trips of 20 ms, a heartbeat that was still unanswered held up a lone request. A snapshot took 2.5 round trips where the limit is 2.4, so a quiet link now writes out of turn.
- **Writes out of turn in a full network.** Forty a second on each link were enough to keep it full. Among 24 nodes, 15,000 packets a second then served 320 requests, of a capacity of 920. Without them, a surge is served at 1,350 to 1,600 a second.
- **A window of at least 32 KB.** At 400 KB a second, a small commit beside a large entry took over 300 ms. It takes less with 16 KB.
- **Telling a queue from a detour by the smoothed deviation.** That fades with samples, and a congestion window leaves few. After every link had lengthened by 50 ms, 104 of 1,000 requests a second were served. Comparing samples that are 0.2 s apart serves over 900.
- **An extra link that only one end reported.** Two of the first 600 seeds found it. A node whose fixed links had all broken still had a former link, thought that it had a majority, and made no bridge. The other end had restarted and knew nothing of that link, so nobody had a way back. Each packet now says whether its sender counts on the link.

The new timing also exposed a fault of replication. A transferee whose syncs took 160 ms was always saving its commit index, and so ignored every `TimeoutNow`.

## Limits

- A node whose map is more than 30 s behind may have no way to a new member.
- Two halves that few links join may not find them, since a minority dials at random. A bridge stays until the grid has mended.
- Queues are bounded for each link, and not for the node.
- Control messages share their connection with data. On a link that is full of small frames they wait behind the window and 128 KB more, which is a second at 1 Mbit/s.
- While a node is paused, its frames take up to four hops for two seconds.

## What comes next

1. Settle the size at which the grid begins. The mesh is quicker wherever packets are free, and at 135 machines clients that sent to every node already filled the network.
2. Shorten a hop. Its heads are about 80 of its 220 bytes.
3. `patience` remains for reports, leader pings and questions about the time. With few links and the grace, it may not be needed.
