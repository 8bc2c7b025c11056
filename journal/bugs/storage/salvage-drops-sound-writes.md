# Salvage dropped the sound writes that follow a damaged one

`salvage` ended a shard's log at its first damaged entry, and no command could read the sound writes after it, which it now lists.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** In `tools/defects/salvage_drops_sound_writes.py`, one flipped bit in the only copy of a log cost 991 of 1,000 writes.

**The cause.** `Replica::from_log` stops before the first missing entry.

**Why they cannot be applied.** An entry holds the rows as it left them. Say that the lost entry paid 30 coins from Ann to Bob, and the next added one to Bob's. To apply that one alone gives Bob 31 and takes none from Ann. Nothing shows which keys the lost entry wrote, so no later one is known to be safe.

**The fix.** The salvage lists them in `lost-writes.txt`, with the same code and in the same form as writes that are set aside, and names the file.

**The test.** The script. Its first form required the later writes to be served, which would break the second promise. It now requires each to be served or listed with its whole value, and none to be served after the lost one.

**The cost.** The listing takes room, and an operator must repair the keys.
