# Bugs in moving in from Redis

| bug | |
|---|---|
| [import-after-old-failover](import-after-old-failover.md) | This bug is open: a deposed master that has restarted, or that has another replica, looks like a true one. |
| [import-cut-off-master](import-cut-off-master.md) | The import asked each master of a Redis Cluster only about itself, and it now compares each one's view of all slots. |
| [import-expired-namesake](import-expired-namesake.md) | The import's own reads made Redis reclaim and announce old keys, and the import then deleted live keys of those names. |
| [import-fails-on-reconnect](import-fails-on-reconnect.md) | An import reported a possible failover if a master had listed one replica twice, and it now asks that replica. |
| [import-fails-on-resync](import-fails-on-resync.md) | An import took a replica that returned with a full copy for a new one, and it now knows each by its run. |
| [import-hidden-failovers](import-hidden-failovers.md) | An import compared only the addresses that a master listed, and it now accounts for every link of every replica. |
| [import-into-last-release](import-into-last-release.md) | A node of 0.2.0 cannot tell of a recovery, and the import now says so and exits with 3. |
| [import-keeps-lapsed-keys](import-keeps-lapsed-keys.md) | `import --replace --delete` now looks for extra keys again after its first round, which costs one more scan of the cluster. |
| [import-lagging-replica](import-lagging-replica.md) | The import trusted a replica whose link was called `up`, and it now refuses a replica. |
| [import-master-restarts](import-master-restarts.md) | When a replica's master restarted empty within one round, `--delete` emptied the cluster too, and a replica is now refused. |
| [import-middle-replica-leaves](import-middle-replica-leaves.md) | `import` exited with 0 after the middle of a chain of replicas was promoted, and it now counts a silent replica's links as ended. |
| [import-other-database](import-other-database.md) | Without `--delete`, an import deleted live keys whose names changed in another database, and it now deletes only keys that it has seen in the chosen one. |
| [import-outlives-recovery](import-outlives-recovery.md) | `recover` took shards back during `import --follow`, which still exited with 0. |
| [import-outlives-rollback](import-outlives-rollback.md) | Every node went back to older disks during an import, which now leaves bookmarks in the cluster and fails if one has gone. |
| [import-replica-replaced](import-replica-replaced.md) | A replica that joined from the address of a promoted one answered for it, and the import now fails when it sees such a replacement. |
| [import-replicas-share-address](import-replicas-share-address.md) | An import knew replicas only by address, and it now counts how many it has seen at each. |
| [import-sentinel-failover](import-sentinel-failover.md) | The import followed a deposed master and exited with 0, and it now needs a fresh acknowledgement from each replica. |
| [import-spare-renewals](import-spare-renewals.md) | The import compared two sums over all of Redis's replicas, so a link that had ended unseen explained one that it had seen end. |
| [rate-stops-import](rate-stops-import.md) | `insist_on_all` now resends from the first command that has no final reply. |
