# Nobody relayed to a leader whose certificate had expired

A node whose certificate had expired went on leading over its open connections, and a peer that restarted could not reach it by any path.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** The restarted node answered `UNAVAILABLE` for up to half of the shards, while `status` said that all served.

**The cause.** A relay is chosen by pings, whose connections are dialled when first needed. No new connection to or from that node could be made. [A firewall](peer-port-firewalled.md) did the same.

**The fix.** Relayed pings, and all other messages, [borrow a connection that works](../../decisions/borrowed-links.md). That entry has the cost.

**The test.** `tools/defects/expired_leader_is_not_relayed.py`.
