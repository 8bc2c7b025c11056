# Unread replies passed the bound beside full caches

This bug is open: large replies to resent transactions can take a small node past `--memory` while its caches are full.

**Who found it.** An independent model's test of clients.

**How it showed.** In `tools/defects/copies_beside_full_caches.py`, a node of 256 MiB has full caches. Four connections each send 16,000 copies of a `TXN` that reads 60 KB, and are a second late to read.

**The cause,** as read from the code. Replies can reach [twice the clients' share](../../../core/connections/src/clients/memory.rs) before anybody is closed, and those on their way to the disk count beside that. The caches cannot give up so much so fast.

**No fix has been tried.**

**The test** is the script, which is expected to fail.
