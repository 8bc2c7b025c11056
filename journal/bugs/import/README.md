# Bugs in moving in from Redis

| bug | |
|---|---|
| [import-cut-off-master](import-cut-off-master.md) | The import asked each master of a Redis Cluster only about itself, and it now compares each one's view of all slots. |
| [import-expired-namesake](import-expired-namesake.md) | The import's own reads made Redis reclaim and announce old keys, and the import then deleted live keys of those names. |
| [import-fails-on-reconnect](import-fails-on-reconnect.md) | This bug is open: an import reports a possible failover if a master has listed one replica twice. |
| [import-fails-on-resync](import-fails-on-resync.md) | This bug is open: the import says that the replica was replaced, and must be run again. |
| [import-lagging-replica](import-lagging-replica.md) | The import trusted a replica whose link was called `up`, and it now refuses a replica. |
| [import-master-restarts](import-master-restarts.md) | When a replica's master restarted empty within one round, `--delete` emptied the cluster too, and a replica is now refused. |
| [import-other-database](import-other-database.md) | Without `--delete`, an import deleted live keys whose names changed in another database, and it now deletes only keys that it has seen in the chosen one. |
| [import-replica-replaced](import-replica-replaced.md) | A replica that joined from the address of a promoted one answered for it, and the import now fails when it sees such a replacement. |
| [import-replicas-share-address](import-replicas-share-address.md) | An import knew replicas only by address, and it now counts how many it has seen at each. |
| [import-sentinel-failover](import-sentinel-failover.md) | The import followed a deposed master and exited with 0, and it now needs a fresh acknowledgement from each replica. |
