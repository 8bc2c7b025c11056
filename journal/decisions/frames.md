# Frames, flat records and one turn

**All that one worker says to another in a turn is one frame, and its hot records are read in place.** The turn's order is written once, in the core.
By itself this gained almost nothing. It is the form from which the shard and the coordinator run without owned messages. [A later entry](turn-cost.md) has what a frame costs now.

## The problem

Routing, mail and codecs cost a trade 24 µs of 170, and the prototype 1.3. Each message had ten fields of head, and passed through three enums of effects, a queue of inputs and postcard.
Every check on its sender ran once for each message. An [earlier try](waiting-for-memory.md) encoded messages between workers and gained nothing, because it decoded them again.

## The design, and what was not taken

- **A frame is a route, a stamp and records.** The route is all that a transport reads. Each record has sixteen bits that say what it asks of the transport, and the route has their union, so no link decodes anything.
  A queue that is nearly full, or that holds a large append, cuts a frame by those bits. That is off the usual path.
- **Shards and coordinators write into a buffer of their own,** which the worker copies into frames. Writing straight into frames would save one copy, but a shard must hold replies until its log commits anyway, and the router would have had to pass through every function of both crates.
- **A sender supposes that a peer has as many workers as it has,** until a frame from that peer says otherwise. A frame that was addressed by the wrong number is divided where it arrives. The shard map could have carried the number, but a node may change it at any restart, so the division would still be needed.
- **A frame takes its sender's lane.** Messages used to take their shard's, which sent two thirds of a coordinator's requests to another thread before the socket.
- **A frame that arrives is copied once** into a reused buffer. Borrowing it from the socket's buffer would need a second type of frame, and most frames go to another thread anyway.
- **Flat records are delivered kind by kind.** Any other message of the commit protocol ends such a run, or a `Release` could overtake its `Prepare` and leave keys locked until a timeout. That would be safe, but slow.
- **Raft's appends, acceptances and rounds are flat,** and were decoded into owned messages until [the short path](turn-cost.md#the-short-path). Postcard cost them about 8,000 instructions a trade.
- **The simulator cuts each frame between machines into frames of one record,** and still loses, repeats and delays each. So frames of many records are simulated only within a node, and the server's cutting of frames has tests of its own.

## Figures

These are from `scripts/trade-cost`, for a trade and its five reads.

| | instructions | instruction-cache misses |
|---|--:|--:|
| before | 289,800 | 9,620 |
| frames, the one turn and flat steps, with every view copied into an owned message for the old shard and coordinator | 280,700 | 10,520 |

The misses rose, because the copies were more code. That is the result of the earlier try again: a flat form pays only once nothing converts it.
Delivery kind by kind and Raft's flat messages came later, between changes to the shard and the coordinator, and their own gains were not measured.

## The turn

The server, the simulator and the benchmark each called the worker in an order of their own, and the simulator never told it the wall time after its input.
Now each supplies `Surroundings`, and `Worker::turn` calls them. A turn used to compare the acks of all of a worker's replicas. It now looks only at those that it has touched, and the simulator checks after each turn that no other has changed.

## Next

- A frame's head is 81 bytes, which matters in a large cluster, where most frames have one record. The probe, the edition and the history could be left out while they are unchanged on a link.
- A record's steps and outputs are checked even when it has never left its node.
