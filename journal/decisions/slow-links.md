# Slow links

**Conclusion.** Heartbeats and votes have a connection of their own, large messages are sent in fragments, and no timer resends a large entry. A large transfer on a slow link then causes no election.

## The problem

On links of 100 Mbit/s, one commit of 30 MB caused election after election. The entry took 2.4 s to send, the heartbeats of every shard on its lane
waited behind it, and each new leader sent it again. A message over 64 MiB was dropped with a line in the log, and sent again for ever.

Reading the code showed three more ways in which slowness alone caused a resend:

- raft-rs sends a probe again, entries and all, for every heartbeat that is answered.
- We took a follower that had accepted nothing for 450 ms to have lost its appends.
- A follower asked for a snapshot's chunk again every 700 ms.

The simulator could show none of this, because its messages had no size.

## What was done

**Resends.** No timer sends a large entry now. When a heartbeat is answered and appends are outstanding, the leader sends an *empty* append, which travels behind
them. The follower accepts it if they were slow, and rejects it if they were lost. A probe leaves out large entries in the same way. A follower has at most
4 MiB unaccepted, plus one append. The wait for a chunk follows the time that chunks take. And a link drops a large message while an identical one is still in its queue,
which also covers requests and replies.

**Queues.** A message over 128 KiB is cut into fragments as the socket takes them, and small messages go between the fragments. One group's appends stay in order.
The kernel is told to hold only 256 KiB that it has not sent. There is no longer a largest message.

## One connection or two

With fragments, a heartbeat could stay on the lane's one connection. That was built first, in the commit "Send large messages in fragments, and never resend an entry for being slow".
The next commit, "Give heartbeats and votes a connection of their own, and pings another", replaced it.

Three nodes with two workers each and eight shards. Six *bystanders* each incremented a key on a shard that took no large writes. "Shaped" limits all that each node sends
to its peers, with `tc` and a queue of 50 ms. "Proxy" limits each connection in a relaying process, whose socket buffers are a long queue that the sender cannot see.
One run each, on a busy shared machine, so the times are rough. Each cell has the elections, the bystanders' errors, and their longest wait.

| link | load | before | one connection | two connections |
|---|---|---|---|---|
| shaped, 100 Mbit/s | a block that writes 30 MB | 6, 42, 2.3 s | 0, 0, 0.4 s | 0, 0, 0.3 s |
| | three requests of 8 MB | 11, 8, 2.3 s | 0, 0, 0.3 s | 0, 0, 0.2 s |
| | eight clients set 1 MiB values for 15 s | 0, 15, 2.3 s | **2, 1, 2.3 s** | 0, 0, 0.9 s |
| | a follower catches up on 100 MB | 0, 0, 0.2 s | 0, 0, 0.1 s | 0, 0, 0.2 s |
| proxy, 20 Mbit/s | a block that writes 30 MB | 2, 152, 2.3 s | 0, 0, 0.6 s | 0, 0, 0.6 s |
| | three requests of 8 MB | 5, 34, 2.3 s | 0, 0, 0.7 s | 0, 0, 0.6 s |
| | eight clients set 1 MiB values for 15 s | 9, 8, 2.3 s | 0, 0, 1.5 s | 0, 0, 1.2 s |
| | a follower catches up on 20 MB | 2, 0, 0.0 s | 0, 0, 0.6 s | 0, 0, 0.0 s |

One connection was nearly enough. It failed under sustained load, because bytes that have left the process can no longer be overtaken. Pings were late there too, so good
links were taken for broken and relayed around, 16 times in each of the two runs. Of the 1 MiB values, it committed 128 where two connections committed 191 (shaped), and 19 against 72 (proxy).

So heartbeats, votes and their answers have a connection of their own. It exists only between nodes that share a shard. A leader sends no heartbeat to a follower that has
accepted a new entry since the last one, so a busy node sends no more packets than before.

## A full link is not a sick node

When the detection of slow nodes arrived, the 1 MiB values at 100 Mbit/s caused 7 elections again in one run of two, and at 10 Mbit/s there were 4 to 10 in each of four runs. All
of them, or nearly all, were transfers of leadership. A leader whose link is full answers pings late, so it gave up its shards, and the load followed them to the next node.

A node now says when it is sending a snapshot or a message over 512 KiB, and its neighbours then do not blame its network. The same loads caused no election, at either speed.
The price is that a node whose link really is narrow is not found out while it sends such messages.

## What it does not do

- A request is answered within 3 s whatever its size. One that needs longer to cross the link gets `UNKNOWN` and then commits, as the 30 MB block did in every run of the new code.
  Its own shard waits until it has: 2.7 s behind proxies of 100 Mbit/s, and 5.3 s where both followers shared 100 Mbit/s.
- At 10 Mbit/s, eight clients that set 1 MiB values are far past capacity. Only 3 of their writes were acknowledged in 15 s, and the bystanders had 164 errors. What a kernel and a link already hold cannot be overtaken,
  and at that speed it is most of a request's deadline. There was no election.
- A full queue in the network can lose a ping, and a good link is then relayed around for a moment. That happened in 3 of the 24 shaped runs with two connections.
- Large messages on one connection go in order, so a large write waits for another shard's.
- A coordinator still sends an unanswered request again, and only a copy that finds the original in the queue is dropped. Three requests of 8 MB, which need 64 MB of traffic, took 92 MB. Before, they took 144 MB.

## In the simulator

Its links now have a bandwidth and the server's queue limits, from the same rules in [`transport.rs`](../../core/model/src/messages/transport.rs). A fifth of storms slow every link,
with the limits scaled down so that small workloads fill the queues. A run fails if the core produces a message over 64 MiB.
