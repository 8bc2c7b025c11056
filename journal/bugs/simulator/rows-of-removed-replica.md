# The simulator took a removed replica's rows for a survivor

**Who found it.** Disaster 91000098, in a campaign on [frozen rows](../../decisions/frozen-rows.md). It fails in the same way with that gate shut.

**How it showed.** The check said that a shard would be emptied although a running node had its rows.

**The cause.** The node's replica had been moved away and dropped, and the map had then given it a new, blank one. A crash undid the engine's half of the drop, as the disk's contract allows. Those rows had no log, and the contract says that they must not be used. The check did not ask whose rows they were.

**The fix.** The [check](../../../tools/simulator/src/disaster.rs) excuses rows only if they have no log, and are not those of the replica that the node's map names. The product did not change.

**The test** is the seed, which takes the same course up to that check.
