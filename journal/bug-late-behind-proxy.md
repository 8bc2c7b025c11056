# Behind a proxy that ends TLS, a backlog passes for new writes

This bug is open: a proxy that decrypts a slow client's abandoned backlog hands it to a resumed node in whole commands, which the node takes for new and runs.

**How it shows.** In `tools/defects/late_behind_proxy.py`, HAProxy ends the client's TLS. Thousands of abandoned writes are run, and the last replaces a newer value. The script is expected to fail. It held before [backlogs were ended on evidence](bug-late-huge-backlog.md).

**The cause.** Eight short arrivals that end with commands end a backlog. A proxy passes on whole records, and a client that writes each command by itself puts one in each. The configuration in `deploy/` lets TLS pass through, and does not do this.

**Why no design has both.** The node gets the same segments at the same times from a busy client whose writes are all new. It must run both or refuse both.

**What was tried.** Without that kind of evidence the script holds, but `tools/defects/stale_for_minutes.py` does not: every shared connection that is never quiet for a second is then refused for good after a pause.
The rule was kept, since a proxy can [hold a write back](bug-late-on-the-wire.md) without any pause.
