# A spent quota ended the nodes

RocksDB stopped for good when a quota ran out, and it now takes that for a full disk.

**Who found it.** An independent model's test of disk faults.

**How it showed.** In `tools/defects/quota_stops_nodes.py`, writes to the engine's files fail with `EDQUOT` for three seconds. Each node that flushed exited.

**The cause.** RocksDB resumes only after `ENOSPC`. Any other failure of a write is fatal to it, and its C interface can neither resume nor change an error.

**The fix.** The engine's files are written through [a wrapper](../../../shell/storage/src/engine/files.cc) that reports `EDQUOT` as no space, so all that follows is what a full disk gets. A failed sync still ends the node.

**Ways that were weighed.** Reopening the engine would stop reads and deletes for as long as the quota is spent. A listener is told of the error only after RocksDB has decided not to recover.

**The cost.** The build has one file of C++. A quota that `statvfs` does not show, such as a user's, gives no warning and leaves no reserve but the ballast.

**The test** is the script. It injects the error, and no real quota was tried.
