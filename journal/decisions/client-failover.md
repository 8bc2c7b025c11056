# Which node a client uses, and a package for TypeScript

**Conclusion.** A request that is refused tries other nodes alone. All of a client's callers move together only when their node stops answering, or serves nobody while another node does.
The Python and TypeScript packages both follow this rule.

## The problem

The Python client kept one "current node" for all its threads, and moved it on after any refusal. A lost shard is refused by every node, so the threads that needed it
sent all the others round the cluster, dead nodes included. A studio that used node-redis had no client at all, and had to write IDs, resends, timeouts and failover by hand.

## Choosing a node

| option | result |
|---|---|
| Move everybody after any failure, as before. | With two of five nodes dead, the callers of healthy shards saw three different nodes in use during 200 trades each. |
| Move everybody only when a connection fails. | Not built. A node that is cut off from its peers keeps its connections and refuses everything, so every request would fail there first, for as long as that lasted. |
| A refused request moves alone. Everybody moves when the node does not answer, or when it serves nobody while another node does. | **Chosen.** One node stays in use through the loss, and a node that is cut off is left after one request. |

The chosen rule needs no count of failures and no threshold, because it compares two nodes. Its one constant is the 5 seconds for which a silent node is skipped.
Without that, a request that was refused twice during an election would come round to the frozen node again, and spend another timeout there.

## The TypeScript package

- **One connection to each node, with `CLIENT UNORDERED ON`.** A promise has one caller, who waits for it, which is the case that this mode is for. `ASYNC` would also remove the wait behind a slow reply,
  but it takes only some commands. A lost shard delays its connection only in its first 2 seconds, since refusals come at once after that.
- **The timeout is for the connection's silence, not for each command.** Replies come in order, so a limit for each command would count the time behind other callers, and a burst would time out on a healthy node.
  One timer also costs less than one for each request. When it runs out, all the waiting callers fail over together.
- **node-redis's own reconnection is off.** It would return to the same node and hold callers meanwhile, and a new connection must be sent `CLIENT UNORDERED ON` before anything else.
- **A number that is not a safe integer is refused,** since JavaScript may already have rounded the amount. So are commands such as `MULTI` and `ASYNC`, which would harm the other callers.

One Node process with this package committed 15,529 trades a second with 64 callers, and 46,395 with 512, against three nodes on the same 12 cores. Each figure is from one run of 3 seconds.

## How it is checked

[`test_failover.py`](../../clients/tests/test_failover.py) runs 24 callers in each language at once, through a frozen node (8 s), a rolling restart (6 s) and a lost shard (21 s).
Afterwards each wallet must hold exactly what its caller was told. With the old rule put back into the Python client, the test of the lost shard fails, which gave the first row above.

The Rust client is unchanged. Each thread has its own, so one caller's choice of node never reached another.
