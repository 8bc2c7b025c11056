# An idle node on a full disk forgot what it had heard

`HEARD` was truncated before each write, so another program could take its block, and it is now overwritten in place.

**Who found it.** An independent model's attempt to break the fixes for old and sick disks.

**How it showed.** A program kept filling the disk of a node without replicas. After a power cut two old disks served beside that node, and a read missed acknowledged keys.

**The cause.** Truncating [the file](relay-without-replicas.md) freed its block, and every later write of it failed for lack of room.

**The fix.** The new bytes are written over the old ones, and the length is set afterwards. A mix of the two fails the checksum that ends the file. `HEARD` is still synced before `HEARD.copy` is touched, so a power cut tears only one.

**The test** is `tools/defects/full_relay_forgets.py`.

**The cost.** None.

## What is left

A node that first needed the files when its disk was already full could not make them. They are now [made ahead of need](full-relay-needs-first-file.md), and their length is no longer set. That entry says what is still open.
