# A firewalled peer port cut a healthy node off from shards

A node whose peer port was blocked kept its leaders over the connections that it had dialled, but no ping could reach it, so nobody relayed to it.

**Who found it.** An independent model's test of recorded requests under faults.

**How it showed.** With one of three nodes' peer ports blocked, another node answered `UNAVAILABLE` for some of its shards for as long as the rule stood. It depended on the nodes' IDs and on who had dialled first.

**The cause.** Each lane used only its own connection, and pings only one that their sender had dialled. That held on the last hop of a relayed ping too.

**The fix.** A lane whose connection is in doubt [borrows one that works](../../decisions/borrowed-links.md), whoever dialled it.

**The cost.** Borrowed envelopes are encoded twice, may arrive twice, and may share a connection with heartbeats.

**The tests.** `a_lane_that_cannot_be_dialled_borrows_a_link_for_as_long_as_that_is_heard`, and `tools/defects/peer_port_firewalled.py`.
