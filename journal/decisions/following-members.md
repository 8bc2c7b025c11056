# Following a cluster's members

Every command that runs for long takes its clients from `Members`, whose thread asks the nodes that it knows, twice a second, which nodes hold three fixed keys.

## The problem

A backup learned of four other nodes as it started, the first four in order of address. A feed knew only `--host`. So [both stopped for good](../bugs/backups/lost-hosts.md) on a cluster that served every shard.

## The options

These were argued, and only the last was built.

| option | why not |
|---|---|
| Take every node from `status`, once. | It does not survive the replacement of the machines. |
| Ask `status` again when a request fails. | By then nobody may be left to ask. A backup with `--interval 1h`, or a feed whose reader is slow, sends nothing for an hour. |
| Ask `status` in the background. | It polls every node of the cluster each time, and needs an admin, which a feed's user is not. |
| A new command that lists the members. | A client would try hundreds of dead addresses in turn after losing a zone, unless it sampled them by zone. |
| Ask `LOCATE` in the background. | This was chosen. |

A shard's replicas are already a sample with one node in each zone, and a node cannot leave before its replicas have gone elsewhere. So whenever one of the three shards can serve, a known node is running. The list has about nine addresses at any size of cluster, and any user may ask.

## What it must not do

An advertised address may lead nowhere from the client's network, and an old address may be given to another cluster. So an address is used only after it has answered with the right `cluster_id`, which `INFO` has for that purpose, and every new connection checks again.
A refusal from one address counts only if no member answers. Otherwise a stranger that had taken `--host` would end a backup.

## The cost

Each command sends about 80 small requests a second to a large cluster, and 24 to one of three nodes. `tallyport workload` does not follow the members, since its hosts decide what it measures. Nor does `recover`, whose state is on one node.
