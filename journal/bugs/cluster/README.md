# Bugs in links, slow nodes and changes of members

| bug | |
|---|---|
| [abandoned-learner](abandoned-learner.md) | A node that had failed while it was being filled kept its half-made replica until the whole repair was over, so the repair could not use that node and might never end. |
| [called-off-move](called-off-move.md) | A leader with an old map could carry out a move that the planner had called off, and the newcomer's node then deleted a voter's data, which lost acknowledged commits if one more disk failed. |
| [circling-leaders](circling-leaders.md) | A hot shard that made its leader look slow was moved every seven seconds without end, where the hold-down should have made such moves ever rarer. |
| [commit-waits-for-reading-back](commit-waits-for-reading-back.md) | A shard could commit nothing for a second or more, because its leader put off reading the entries that its majority lacked. |
| [dead-leaders-found-one-by-one](dead-leaders-found-one-by-one.md) | Long after a zone was lost, each worker still found each of its dead leaders by a timeout, so pipelines over many shards were refused. |
| [expired-leader-is-not-relayed](expired-leader-is-not-relayed.md) | A node whose certificate had expired went on leading over its open connections, and a peer that restarted could not reach it by any path. |
| [decommission-counts-dead](decommission-counts-dead.md) | `tallyport decommission` neither refused nor ended if only a dead node could have taken the replicas, and it now refuses. |
| [half-mended-link](half-mended-link.md) | A node that had adopted a relay for mere silence was never told what its peer had found, so small pongs brought it back to the bad link. |
| [host-list-before-init](host-list-before-init.md) | A client of several hosts accepts only members, so `status` and `init` now find the first node that answers. |
| [hung-reads-block-stop](hung-reads-block-stop.md) | Closing a disk waited for its threads without limit, and a node that is told to stop now exits once the device has answered no read for 10 seconds. |
| [hung-reads-keep-leader](hung-reads-keep-leader.md) | Only writes counted as a stalled disk, and now a load that gets no answer does too. |
| [hung-syncs-block-stop](hung-syncs-block-stop.md) | This bug is open: a node whose disk answers reads but no syncs stays for as long as they hang. |
| [large-packets](large-packets.md) | Two nodes whose link carried small packets but not large ones refused all work for each other's shards, although a third node reached both. |
| [late-snapshot-lost](late-snapshot-lost.md) | This bug is open: a move for balance waits for snapshots for 30 seconds in all, so one that begins near the end of that time is lost. |
| [many-broken-links](many-broken-links.md) | A node that lost more than about 80 links at once left some shards unserved for far longer than 5 seconds, because its bounded pings ran out. |
| [mended-link-stays-listed](mended-link-stays-listed.md) | A link that left the layout while it was broken was listed until both of its ends restarted. |
| [metrics-ignore-accept](metrics-ignore-accept.md) | `/metrics` was in OpenMetrics even for a scraper that accepted only the older format. |
| [misread-settings](misread-settings.md) | `Rack1` and `rack1` were two zones, which put a majority of some shards in one rack, and `5M` was five months. |
| [no-replica-is-down](no-replica-is-down.md) | `status` could say that no replica was down, and stop advising to bring one back, while the only node with the last commits was down. |
| [one-host-in-the-variable](one-host-in-the-variable.md) | The deployment guide could name only one node in `TALLYPORT_HOST`, so the runbook's first command failed when that node was dead. |
| [peer-port-firewalled](peer-port-firewalled.md) | A node whose peer port was blocked kept its leaders over the connections that it had dialled, but no ping could reach it, so nobody relayed to it. |
| [ping-storm](ping-storm.md) | After a short outage of a limited network, idle nodes kept that network full for good with their pings, and shards with a majority refused work. |
| [promoted-without-rows](promoted-without-rows.md) | A full learner that gave up its rows just as it was promoted refused every later snapshot as a learner must, and it now goes by the membership that comes with the offer. |
| [ready-after-newcomer-restarts](ready-after-newcomer-restarts.md) | A node knew that it was a newcomer only for one run, and it now keeps a file until it has been ready. |
| [relay-without-layout](relay-without-layout.md) | A newcomer whose disk hung was chosen as a relay and dropped what it was given, so other nodes refused writes to healthy shards. |
| [removed-node-stays](removed-node-stays.md) | This bug is open: a node that is decommissioned while its reads hang never exits, even on SIGTERM. |
| [search-waits-its-turn](search-waits-its-turn.md) | This bug is open: among more than 128 nodes, a broken link between two that share no shard can take over 5 seconds to relay around. |
| [split-holds-up-splits](split-holds-up-splits.md) | This bug is open: splits end in order, so one whose nodes are down keeps healthy shards from splitting. |
| [split-onto-hung-disk](split-onto-hung-disk.md) | The planner founded a new shard on a node whose disk hung and never moved that replica, so no later split ended. |
| [ready-after-split](ready-after-split.md) | A newcomer took itself for a founder, which does not wait for the cluster to be whole, and only the groups that `init` made now count for that. |
| [ready-too-soon](ready-too-soon.md) | `/ready` said 200 on a node that was empty or far behind, so an orchestrator that went on to the next machine stopped every shard or erased the cluster. |
| [ready-while-replaced](ready-while-replaced.md) | A node judged only the replicas that it was to keep, and it now judges every replica of its own that votes. |
| [second-slow-node](second-slow-node.md) | A node that was well again still counted as its copyset's one slow node, so a second that became slow kept its leaders for up to five minutes. |
| [shrinks-onto-hung-disks](shrinks-onto-hung-disks.md) | A leader changed its voters on the word of followers that had had nothing to log, and they must now have logged its last step. |
| [slow-disk-bursts](slow-disk-bursts.md) | A node with a slow disk could keep its leaders for over five seconds, because each large write made its disk look busy and not slow. |
| [slow-node-gives-way](slow-node-gives-way.md) | A fix for too many slow nodes kept a second slow node from being found in a cluster that had grown, so it was undone. |
| [stale-planes](stale-planes.md) | After nodes came back with more than six threads, one restart or broken link made healthy shards unavailable with no end. |
| [stalled-disk-freezes-routes](stalled-disk-freezes-routes.md) | A node that could not save a shard map routed by an old one, and it now routes by the newest. |
| [stalled-newcomer-blocks-repair](stalled-newcomer-blocks-repair.md) | The planner never gave up a learner whose disk hung, and a node now tells it of that. |
| [storm-of-reports](storm-of-reports.md) | This bug is open: after a cut of three seconds, idle nodes filled a switch of 10 Mbit/s for good with their remedies for dead links. |
| [unreading-newcomer-blocks-repair](unreading-newcomer-blocks-repair.md) | A node told the planner only of writes that hung, and it now probes its disk's reads too. |
| [starved-read-back](starved-read-back.md) | A replica read entries back only if its worker's budget for logs had room at its turn, and busier replicas could always spend that first. |
| [trimmed-under-follower](trimmed-under-follower.md) | A leader with a large log discarded entries that a healthy follower had lacked for a tenth of a second, so that follower needed a snapshot and its shard could not bear a failure meanwhile. |
| [two-slow-of-three](two-slow-of-three.md) | Delays that move between nodes within seconds can get two of three called slow, until a hold-down ends. |
| [unknown-planner](unknown-planner.md) | A node that came back with an old map never got a new one if its links to the planner and to its `--join` peers were broken, so it now asks the map's other replicas too. |
| [waiting-split-refuses-trades](waiting-split-refuses-trades.md) | A parent kept refusing transactions on both halves to make way for a cut that a stuck intent ruled out. |
| [names-forgotten](names-forgotten.md) | A blip during an outage of the name service stopped every shard. |
| [leaderless-transfer](leaderless-transfer.md) | When a log was slow, a planned transfer could leave its shard without a leader for some hundreds of milliseconds. |
| [transfer-keeps-its-bound](transfer-keeps-its-bound.md) | This is open: a transfer whose warm-up runs out can begin before the leader's last entry, so the successor waits for up to half a second. |
