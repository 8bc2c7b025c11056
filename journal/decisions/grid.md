# The grid

**`core/transport` is built and tested alone. Neither the server nor the cluster simulator uses it yet.** The [plan](#the-wiring) is below.

## The problem

On 400 machines Tallyport committed 385,000 of 600,000 trades a second. Every node sends to every other, so no messages share a packet, and the network is full.
A prototype played the same messages on the same machines. A routed trade took 548 ms on the mesh, which lost 4.4%, and 49 ms on a grid with echo, which lost 0.01%. [Where the time goes](where-the-time-goes.md) has the runs.

## The design

- **Layout.** A node links to its cell, and to the node with its place in each cell of its row and column. Cells fill a square of side 8 row by row, which then grows by a column and a row in turn, so a new cell only adds links.
  A node has at most 16 links among 135 nodes, 21 among 400 and 29 among 1,000. Up to 48 nodes are one cell, and so a mesh. When one of 396 nodes leaves, at most 68 links change.
- **Routes.** One breadth-first search, over the layout and the flood, gives the first hops of all shortest ways. In a whole grid those are the remaining dimensions, so uneven cells and dead links need no code of their own. A frame lists its relays and returns to none.
- **Echo.** A packet says how many its sender has read, and how long it held the last. That gives the turn to write, the round trip, a window of bytes, and the silence. The least gap is 25 µs for each link, up to 0.5 ms. The longest is two round trips, up to 10 ms, or 1.5 ms for Raft.
- **Dead links.** An idle link is probed twice a second, and is dead after 1.75 s plus its timeout. It is trusted again once it has carried 9 KB, so one that loses only large packets stays dead. Each node floods its dead and extra links.
- **Minorities.** A node without a majority within four hops dials eight outsiders a second. The limit of hops is eight and not the prototype's six, since two such majorities always share a node.
- **Strangers.** Raft, large frames and pages ask for a direct link, and go by the grid until it is up. It is dialled only while the routes reach its peer.
- **Queues.** Control messages go first, then small frames, then large ones in pieces of 32 KB. Each of the three refuses new work at 8 MB and everything at 64 MB, on each link.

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

## What failed

- **Choosing only among the shortest ways** ("Add the grid, a transport that nothing uses yet"). From a row that is not full, the only shortest way can pass through the frozen relay. Among 135 nodes, 16 of 30,000 frames were still lost after it had been noticed, and a slow relay still added its 60 ms. A frame now takes a longer way if all its first hops are late.
- **Routing by one's own map alone.** With 9 new nodes, 12 that changed cells and only some nodes told, frames took all eight hops. Using the links that only the peer keeps left 6 of 741,000 frames lost, over 36 seeds. Going on using and reporting former links for 30 s left none lost, though 2 took eight hops.

## Limits

- A node whose map is more than 30 s behind may have no way to a new member.
- Two halves that few links join may not find them, since a minority dials at random. A bridge stays until the grid has mended.
- A link that stays full of small frames starves its large ones. Queues are bounded for each link, and not for the node.
- A frame of up to 128 KB is written whole, so a link below about 0.5 Mbit/s can be taken for dead.
- `poll` looks at every link, and a relay copies a frame twice. Nobody has counted its instructions.

## The wiring

1. **The layout.** Build an `Arc<Layout>` from the map's nodes and `Cells::of_node`, with a hash of the zone's name. Call `set_layout` only when one of those changes. Joining and `init` have no map, and keep their own dials.
2. **The simulator first.** Give each node a `Transport`, behind `Surroundings`. Its network must then model connections, as `tests/grid/network.rs` does, since a connection may stall or end but never drops one packet. Keep the loss, repetition and reordering of frames as faults above the transport. Make `MESH_NODES` a setting, so that small seeds relay.
3. **The server.** One thread owns the `Transport` and its sockets, and passes deliveries through `Frame::deal`. A packet becomes the payload of one checksummed frame of `peers/frame.rs`, whose fragments go. Keep the handshake, TLS, the receive budget and the throttle of copies. If both ends dial, keep the connection that the lower ID made. Read before polling. Declare the packet's bytes with `check_sent_bytes`, and raise the frames' format.
   Measure three nodes before and after. If the extra thread costs them speed, give each worker its own `Transport` there, as it has its own lane today.
4. **What only neighbours now see.** The counts of synced writes stay in the checksummed frame, and must be learned before `receive` and attached at `Write`. Every rule that rests on a greeting's run, version or fence must check the frame's origin, so the stamp needs the run. Feed `reaches` to coordinators and elections where they hear of refused connections today. It does not yet tell a refusal from silence. `status` takes its broken links from `dead_links`.
5. **Delete** `health/links`, `packet_rate.rs`, `WritePacer`, `PacketBudget`, `patience`, `RelayPath` and a frame's relays, `carriers.rs`, `send_queue.rs` and the lanes. Replace `lateness.rs` and the stamp's probe by `usual_round_trip`. Move `QueueLimits` here, and let the setting for the packet rate choose `gap_per_link`. Ask a follower in parallel at every size.
6. **Check** the scenarios of broken and slow links unchanged. Control messages will share a connection with data, behind at most a window, where today they have their own. Then rewrite the known bugs about searches and large packets.
