# Forged orders of a restore make keys that end a node

This bug is open: an admin who fills an empty cluster by hand can store a hash whose counts are false, and a later command on it ends its leader.

**How it showed.** In `tools/defects/forged_restore.py`, three `ARCHIVE` orders store a hash that claims 2^64 - 1 fields. One `HGETALL` then ends the node. It takes an admin, and a shard that has no keys or outcomes.
`tallyport restore` works the counts out from the fields that it sends, so no backup does this, even a damaged one.

**The cause.** A shard stores the counts in a head as they come, and later does arithmetic with them that is checked for overflow.

**What was tried.** Random orders were sent whose counts kept within bounds that no real hash reaches, to see whether refusing absurd counts would be enough. It is not. A head that claims fewer fields than it has ends the node when more than that many are deleted.

**What a fix would take.** Entries come in any order and may come twice, so only the last phase can check them. It would have to read the whole shard before it opens, and compare each head with its fields.

**The test.** The script is an expected failure.
