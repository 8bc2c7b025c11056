# Names that are made to collide stop a scan

This bug is open: a writer can crowd one cursor so that `SCAN`, `HSCAN` or `SSCAN` gets an error there.

**How it shows.** In `tools/defects/crowded_cursor.py`, 50,000 keys share a cursor, and a client's ordinary loop never reaches its end. That script is its test, and is expected to fail.
The error is never silent. `SCAN` says how to go on, but that skips every key at the cursor, whoever wrote it. Nothing is lost, and all of them can be read and deleted by name.

**The cause.** A cursor is an unseeded hash of a name, and a page cannot end within one. [Memory is bounded](crowded-scans.md) only by giving up there.

**What can be done.** These fixes were worked through on paper. None is both small and sound, and none was built.

- **A stronger public hash** would not help, since 16 bits are searched in a moment.
- **A secret for each cluster** raises the price, but does not close the hole, because a cursor is the hash itself. A writer who may scan learns it for any name that it has written, and keeps the names that collide.
  About 2,000 keys of 4 KiB crowd a cursor, and so do five fields of 1 MiB. Either takes about 130 million trial writes, which is hours. Backups hold no hashes, so a restore could change the secret.
  But it would have to reach every maker of a row's name or of a field's place, in shards, coordinators and sessions, and be the same on every replica before the first write and after any recovery.
- **A count of the names passed,** in the cursor's spare bits, would miss keys after a deletion. That is a wrong answer in place of an error.
- **A second hash** in those bits is not the order of the rows, so each page would read the whole crowd. A larger crowd would then stop the scan at its deadline.
- **A bookmark** that the leader keeps under a number in those bits could work for `SCAN`, since a scan whose bookmark is lost may begin its cursor again. Clients that keep a cursor in a JavaScript number leave 23 bits,
  so a stale number would now and then name another's bookmark, and skip keys. `HSCAN` and `SSCAN` are steps of transactions, and cannot depend on a leader's memory.

A cursor that holds the name at which its page ended would be sound. It would no longer be a number, which stock clients require, so it needs a new form of the commands.
Written as a long decimal number, it would serve only the clients that keep a cursor as text or as an integer of any size. Those that keep 64 bits, or a floating-point number, would stop with a worse error than today's.
