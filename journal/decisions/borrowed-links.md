# Borrowing a connection

**Conclusion.** Once a connection to a peer has failed, a lane whose own connection has not been heard since also sends on the one that was heard last. Two nodes that can exchange heartbeats can therefore exchange anything, and one can relay for the other.

## The problem

The core takes a link between two nodes to work or not, but a link is several connections. [A firewall](../bugs/cluster/peer-port-firewalled.md) or [an expired certificate](../bugs/cluster/expired-leader-is-not-relayed.md) leaves some working, and forbids new ones.
A node then kept its leaders through one peer, but no ping could reach it through that peer, so nobody else found a [relay](broken-links.md).

## Options

| option | against |
|---|---|
| Send relayed pings on a lane for data. | A pong proves only that lane. The others may be dead, or never have been dialled. |
| Use the peer's connection whenever one's own dial is unanswered. | With an expired certificate neither can dial, so a lane may have no connection at all. |
| A node that no ping reaches gives up its leaders. | The planner would give them back. As a follower it may still be needed for a majority. |
| Close all connections to a peer that cannot be dialled. | If all certificates expire together, a cluster that still worked stops. |
| **Borrow any connection that works.** | Data can then delay heartbeats between those two nodes. |

Only the last was built. The others were set aside by argument.

The envelope still goes on its own lane too, which keeps up the dials and tests an idle connection. So borrowing loses nothing that would have arrived, and the core already allows for duplicates.
A receiver has always taken any envelope on any connection, so no format changed. Direct pings borrow nothing, so `status` still lists the link as broken if a relay is found, and the relay is preferred.

## Measured

On real processes, a client of every node wrote to each of 12 shards ten times a second. Three nodes were walled in turn, among three and among six. Their incoming connections were dropped, or reset, or their outgoing ones were dropped.
In 16 of the 18 trials no request failed. In the others, only the walled node's own clients had errors, which ended after 1.9 and 4.1 seconds.

## What it leaves

- Nothing is borrowed until a connection or a dial has failed, which takes about two seconds if packets are dropped.
- Two nodes that cannot dial a third may first choose each other as relays. One of them then gives its relay up.
- By the code, a node that gets no direct pong from any peer tries no relay of its own. It follows those that its peers adopt.
- The simulator has no connections, so it cannot find this kind of bug.
