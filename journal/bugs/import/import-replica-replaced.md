# An import missed a failover if a new replica took the promoted one's address

A replica that joined from the address of a promoted one answered for it, and the import now fails when it sees such a replacement.

**Who found it.** An independent model's test of the fixes to users, imports and standbys.

**How it showed.** One of two replicas behind one address was promoted, and five seconds later a third joined the old master. The import exited with 0 without 200 later writes.

**The cause.** A master lists its replicas only by address, and the import compared their counts only at its end.

**The fix.** The import fails if an address loses a replica and regains one, and the master's count of full copies has risen meanwhile.

**The test.** `tools/defects/import_replica_replaced.py`, and `a_replica_may_reconnect_but_not_be_replaced`.

**Wrong guesses.** Remembering every fall in the count would fail an import whenever a replica reconnects.

**The cost.** A replica that returns and needs a full copy fails the import too, and each check asks for one more section of `INFO`. A replacement is still missed if it happens between two checks, or if the newcomer needs no full copy. [A later fix](import-hidden-failovers.md) replaced this rule for those reasons.
