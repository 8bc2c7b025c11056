# Listing all keys in cluster mode

**Conclusion.** No node answers `SCAN`, `KEYS` or `DBSIZE` for part of the keys. On the cluster-mode port it answers in full to a client named `all-keys`, which is shown a cluster of one node, and to anybody if the cluster has only one. All others are refused, with the remedy.

At first redis-py and the lowest address were exempt too, as the rest of this entry describes. Each exemption let a program count keys twice with no error: [one that asked every master through plain connections](../bugs/commands/every-master-by-hand.md), and [one that asked as the lowest address changed](../bugs/commands/lister-changes-between-questions.md).
Since 0.3.0 both are gone, and so is redis-py's entry for slot 0 in `CLUSTER SLOTS`. That breaks programs that followed the manual, and was chosen since an error with its remedy is better than a silent wrong count.
`no_master_refuses_a_listing_from_a_client_with_its_default_settings` is expected to fail, and so is the test of a program that [takes the name late](../bugs/commands/every-master-by-hand.md#what-is-left).

**The problem.** Every node has all keys, and a cluster client [adds up what its masters say](../bugs/commands/cluster-scan-counts-twice.md). This is how many of 200 keys each client found on five nodes, as scan / keys / dbsize:

| client | at `279593a1` | with default settings | named `all-keys` |
|---|---|---|---|
| redis-py 8.1.0 | 200 / 200 / 200 | 200 each | 200 each |
| go-redis 9.14.1 | 1,000 / 200 / 1,000 | errors | 200 each |
| ioredis 6.2.0 | 1,000 / 200 / 1,000 | errors | 200 each |
| Jedis 8.0.2 | 1,000 / 200 / 1,000 | errors | 200 each |
| Lettuce 7.9.0 | 1,000 each | errors | 200 each |
| node-redis 6.4.0 | 1,000 each | errors | 200 each |

Jedis's `keys` was right because it returns a set. That of go-redis and ioredis was right because it asks any one master, and it still is when that happens to be the lowest address. redis-rs and Redisson were not tried.

## Why default settings cannot have an exact answer

A node knows a connection's port, name and library. It does not know its client's map, which came over another connection, perhaps from another node and long ago.

1. **Asking one master looks like asking all.** go-redis's `Scan` and `Keys`, and ioredis's `keys` and `dbsize`, go to any one master, with the same bytes on the same pooled connection as a loop over all masters. A partial answer is silently short for the first, and a whole one is silently repeated for the second.
2. **No shares add up for every map.** A rolling restart of A, B and C hands out maps whose masters are BC, AC, AB and ABC, and an idle client may keep any of them. The first three make each node's share a half, and the fourth then sums to one and a half.

So a client with several masters can be given an error or a risk of a wrong answer, and only a client with one master is always right.

## The options

Only the chosen one, and the first, were built.

| option | why not |
|---|---|
| The leader of shard 0 answers for all, and the others for none (`6169e96d`), or each for its own slots | Both reasons. The first [found no keys, with no error](../bugs/commands/cluster-scan-counts-twice.md). |
| Each answers for its own slots, as in Redis, and refuses a stale map | Pools open connections when they need them, so a client with a map from last week looks like one that has just started. Refusing connections older than the last move of a leader misses it. |
| One answers for all: the node that has been up longest | A map that was fetched while that node was down lacks it. The duty can also move in the middle of a loop. |
| One fixed node answers for all, and stays in every map even when dead | The first reason. A dead node that stays listed also [stalls Lettuce for a minute](cluster-mode.md#what-the-stock-clients-taught). |
| Slot 0 is named at a second port that answers for all, and the configured port answers for none | It escapes the second reason but not the first, and every program that asks one node would be told that the database is empty. Where only one port is exposed, slot 0 is lost. |
| One node is named at its configured port, and all others at a second port that answers for none | The first reason, for cluster clients. Where only one port is exposed, nearly all slots are lost. |
| Show every client one master | It is exact, and sends all traffic through one node, which is what this port exists to avoid. |
| Show one master to a client that asks for it, and refuse the others | **Chosen.** It needs no port or server option, and leaves routing alone. It costs a job one setting. |

## The details

- **A name asks for it,** because all six clients have that setting and apply it to the connections that fetch their maps. ioredis adds a prefix on those, so only the name's end counts. Lettuce renames them, so the effect outlasts the name.
- **The one master is the node that was asked,** with no replicas. Any such map is right for ever. When that node dies, the client goes back to its seeds.
- **The lowest address answers anybody.** Any two masters then include one that refuses, while a program that asks one node keeps an address where it works, as does a cluster of one node. A dead node keeps that duty, which moves only with the list of members and their addresses.
- **Only cursor 0 is refused,** so a scan can still go on at any node. A block is not refused if its ID has an outcome, since a resend must get the first reply from any node.
- **redis-py keeps its entry for slot 0,** and is known by `CLIENT SETINFO`. It alone routes to nodes that it takes for replicas, so it has one master and routing too.

## Two attempts to end the exemptions

**Only the lowest address answers, whoever asks** (`6d7ae844`). Maps had to lead redis-py and `all-keys` to that node, so they had to say whether it was up, which a node can only guess. Nobody could list while it was down or by a map from that time, and [three regressions](../bugs/commands/one-lister-for-all.md) followed. It was undone, except that scripts, IDs and `INFO` still follow their connection's rule.

**Answer redis-py with `ASK` to the same node, and list only after `ASKING`.** Its cluster client follows that, and a plain connection does not. This was tried with `DBSIZE` from redis-py 8.1.0 against a stand-in server, and not built:

| client | result |
|---|---|
| the cluster client | the right count |
| a plain connection, even one that asks a single node | `AskError` |
| the cluster client's own connection to its one master, from `get_redis_connection` | `AskError` |
| the cluster client, with nodes that advertise `localhost`, or with `address_remap` | `AttributeError`, since it looks the node up by the address in the reply |

The last two rows are correct programs, and a node cannot know the address by which its client knows it.
