# Names that are made to collide stop a scan

This bug is open: a writer can crowd one cursor so that `SCAN`, `HSCAN` or `SSCAN` gets an error there.

**How it shows.** In `tools/defects/crowded_cursor.py`, 50,000 keys share a cursor, and a client's ordinary loop never reaches its end. That script is its test, and is expected to fail.
The error is never silent. `SCAN` says how to go on, but that skips every key at the cursor, whoever wrote it. Nothing is lost, and all of them can be read and deleted by name.

**The cause.** A cursor is an unseeded hash of a name, and a page cannot end within one. [Memory is bounded](bug-crowded-scans.md) only by giving up there.

**What can be done.** No fix has been tried. A cursor is one number that means the same on every node, so it cannot hold the name at which a page ended. A count of the names passed would miss some after a deletion.
A stronger public hash would not help, since 16 bits are searched in a moment. It needs a secret for each cluster in the name of every row, which a restore would have to change.
