# An audit left its snapshot without an error

redis-py reconnected after a restart, and carried a snapshot's scan on in the newest data.

**Who found it.** An independent model's test of the clients and recipes.

**How it showed.** The balances summed to -10,000.

**The cause.** A snapshot's cursor was good outside it, and the recipe did not send `SNAPSHOT END`.

**The fix.** A cursor that `SCAN`, `HSCAN`, `SSCAN` or `ZSCAN` gives in a snapshot has a mark in its upper bits, and gets `SNAPSHOTLOST` on a connection that is in none. Other reads carry nothing that a node could know them by, so the recipe also checks `SNAPSHOT END`.

**The test.** `audit_leaves_its_snapshot`, which held before the recipe was changed, and the end of the transcript `snapshots.txt`.

**Wrong guesses.** None.

**The cost.** Those cursors take 47 bits, and a scan cannot go on after its snapshot has ended, except in another. A node of the previous release takes a marked cursor for the end of the scan, so during an upgrade only `SNAPSHOT END` tells.
