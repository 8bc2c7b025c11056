# The history that trusted disks lack may still have a majority

After `trust-disk` on old copies, the shard's present replicas could serve it again without the later writes, so the command now [fences them first](../../decisions/fencing.md), and nodes that nobody can tell are another cluster.

**How it shows.** In `tools/defects/two_majorities.py`, a shard moves from A, B and C to A, B and D. Older copies of B and C are trusted, acknowledge a key, and stop. A and D return, and a read gets the key's earlier value.
If both pairs run and cannot reach each other, both take writes. The runbook spoke only of losing what the missing node had.

**Why no design prevents it.** A and D see exactly what they would see if B were merely down, and then they must serve. B and C see exactly what they would see if the shard had never moved, and then the operator has told them to serve. The two sides share no message and no disk.

**What does hold.** When the two meet, either may win. The replicas of the other stop, [keep their writes](trusted-after-move.md) and say `DIVERGED`. If they include a voter of the winner, the shard may need `recover`.

**A second way to it.** If the other history had a trust of its own just before, it may have the higher term, and win even while the trusted disks run. That took up to a minute, and [now takes two trusts within about five seconds](second-leap.md), or a wrong clock.

**What was changed.** `trust-disk` now says so, and the runbook says to keep the other nodes stopped if the disk is an older copy. `recover` does that by itself, wherever a node that knows of it can be reached.
