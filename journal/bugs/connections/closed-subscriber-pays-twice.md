# A subscriber was closed with writes under way

A node dropped a subscriber's connection at once. In RESP3 that connection may also carry writes, which committed unanswered, and Lettuce sent them again.

**Who found it.** An independent model's test of stock clients.

**How it showed.** In `tools/defects/closed_subscriber_pays_twice.py`, `INCR`s through a healthy node were made twice after another node, which had published, was killed. Release 0.2.0 closed subscribers in the same way, but not for that reason.

**The cause.** `close_subscriber` closed the socket, and did not let it linger.

**The fix.** A subscriber that has missed a message, or reads too slowly, now ends as one does that has lost its right to a channel. It gets no further message and takes no further command, and it is closed once it has its replies.

**The cost.** It learns of the gap only when its commands have been answered. One that does not read keeps its output for 3 seconds more, and one that reads slowly or waits for the feed stays for up to 10.

**The other places that close a connection** were read, and left as they are.

| place | why it does not linger |
|---|---|
| A socket fails, or the disk loses a spool. | The replies cannot be delivered. |
| The node is short of descriptors, or accepts a client while it stops. | Only idle connections, new ones and those that have not logged in are closed. |
| The clients' buffers are far over their budget. | Keeping the replies could end the whole node. |
| `CLIENT KILL` | A connection that lingers runs what it has compiled, and [an operator kills it to stop that](killed-client-goes-on.md). The reference says that commands which have begun may take effect. |

The last two can still make a client that resends repeat a write without an ID.

**The tests** are the script and `a_subscriber_that_is_closed_first_gets_the_replies_to_its_writes_and_no_further_message`.
