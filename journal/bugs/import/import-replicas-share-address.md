# An import missed a failover among replicas that share an address

An import knew replicas only by address, and it now counts how many it has seen at each.

**Who found it.** An independent model's test of the fixes to imports and standbys.

**How it showed.** In `tools/defects/import_replicas_share_address.py`, one of two replicas behind one address was promoted, and the import exited with 0 without 200 later writes.

**The cause.** The replica that stayed answered for the one that had left.

**The fix.** The import needs as many replicas at each address as it has ever seen there at once.

**The test.** The script.

**Wrong guesses.** Adding up each master's greatest count would count twice a replica that moves within a Redis Cluster.

**The cost.** An import also fails if it has seen a replica reconnect while the master still listed its old connection.
