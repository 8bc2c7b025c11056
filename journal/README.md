# Journal

One entry for each decision: the problem, the options with their numbers, and what went wrong on the way.
Each entry opens with its latest conclusion, which says what has been superseded. The rest of an entry describes the code as it was when the decision was made.
[ARCHITECTURE.md](../ARCHITECTURE.md) describes the code as it is now.

| transactions | |
|---|---|
| [intent-resolution](intent-resolution.md) | Where a trade's outcome lives, and who settles its intents. |
| [timestamps](timestamps.md) | Snapshots with no oracle and no trust in clocks. |
| [fast-reads](fast-reads.md) | Rounds, leases and leader acks, and a shortcut that went too far. |
| [cpu-per-trade](cpu-per-trade.md) | Where the CPU went, and each try at getting it back. |
| [cache-misses](cache-misses.md) | Winning back some of the CPU that admission control and the lock table cost. |
| [first-measurements](first-measurements.md) | The runs at the end of the first round of work, and other databases. |
| [twice-the-trades](twice-the-trades.md) | Pinning, polling, huge pages and a profile for the compiler: what each gave, and what is left. |
| [engine-lag](engine-lag.md) | Why a sustained `drop` collapsed, and what a node's return and an idle node cost. |
| [follower-acks](follower-acks.md) | Reads in two round trips with no lease, and a stale read that the simulator could not see. |
| [background-work](background-work.md) | What yielding a core costs, when the engine may use the workers' cores, and how to compare two builds on a noisy machine. |
| [read-tail](read-tail.md) | Why the budget ended with half the cores idle, and what moved it. |
| [dead-coordinator](dead-coordinator.md) | How intents are settled, and readers served, when their coordinator dies. |
| [failover-storm](failover-storm.md) | What happens when a leader dies with 10,000 transactions in flight. |
| [refused-connections](refused-connections.md) | Replacing a leader at once when its process has ended. |
| [hot-keys](hot-keys.md) | Selling 50,000 items a second from 200 counters. |
| [deadlock-avoidance](deadlock-avoidance.md) | Who gives way when transactions want several hot keys. |
| [overload](overload.md) | The first attempt to go on committing when offered too much. |
| [admission-control](admission-control.md) | A window for each destination, and why that alone did not stop the collapse. |
| [shared-connection-overload](shared-connection-overload.md) | How a session tells too many callers from a bulk load, and refuses only the first. |
| [overload-detection](overload-detection.md) | Where the time of failing overload seeds went, a quicker test of overload, and a delay target that suits real machines. |
| [pressure](pressure.md) | One limiter, driven by the delay that each worker and lock reports. |
| [lock-table](lock-table.md) | Locks whose cost does not grow with the queue, and the order in which to take them. |
| [counter-delegation](counter-delegation.md) | Numbering two hot items in one transaction without taking turns. |
| [numbered-bundles](numbered-bundles.md) | Why delegated counters slowed as the cluster grew, and how their turns were shortened. |
| [guard-checks](guard-checks.md) | Refusing the losers of a race without making them queue. |
| [parallel-commits](parallel-commits.md) | Committing in one round of consensus, and starting without a ping. |
| [anchor-confirmation](anchor-confirmation.md) | Keeping a lost majority from blocking keys on healthy shards. |
| [retention](retention.md) | Forgetting old outcomes without ever running an ID twice. |
| [change-feed](change-feed.md) | A feed of whole transactions from each shard's own records, and a key's history with hardly any index. |
| [pinned-snapshots](pinned-snapshots.md) | Holding one moment for hours, for audits. |
| [continuous-backup](continuous-backup.md) | A backup that outlasts changes of leader, and restoring to a moment. |

| commands | |
|---|---|
| [client-protocol](client-protocol.md) | Why Redis's protocol, and why the ID travels inside the request. |
| [patterns](patterns.md) | Matching patterns in linear time, and other requests that cost more than their size. |
| [retry-budgets](retry-budgets.md) | Keeping the project's own clients from prolonging an overload. |
| [client-failover](client-failover.md) | Which node a client uses, so that one lost shard does not move every caller, and the TypeScript package. |
| [cluster-mode](cluster-mode.md) | Looking like a Redis Cluster without its restrictions: whom to name as a leader, and when to say `MOVED`. |
| [commands-that-read-first](commands-that-read-first.md) | `RENAME` and its kind, across shards. |
| [expiry](expiry.md) | Keys that expire and never come back, whatever the clocks do. |
| [scanning](scanning.md) | A 64-bit cursor that works on any node after any failure. |
| [large-values](large-values.md) | Knowing a request's cost before paying it: a million members, long strings and large hashes. |
| [large-requests](large-requests.md) | Admitting requests by their cost, so that a crowd of large ones stalls nobody. |
| [entry-size](entry-size.md) | Why no log entry is too large to send. |

| nodes and disks | |
|---|---|
| [consensus-and-storage-libraries](consensus-and-storage-libraries.md) | Which libraries, and why Raft replicates rows. |
| [storage-engine](storage-engine.md) | One log and one engine for each node, and how RocksDB is set. |
| [staging](staging.md) | Sorted runs before RocksDB, so that it hears of each row once. |
| [log-latency](log-latency.md) | Why a sync was slow, which was seldom the disk's fault. |
| [hash-layout](hash-layout.md) | One row a field against one stored value, and what 10,000 items cost. |
| [larger-than-memory](larger-than-memory.md) | Five times more data than memory, and making `--memory` a bound. |
| [heads-and-fields](heads-and-fields.md) | Wallets and inventories that do not fit: fewer device reads, and a log that read before it wrote. |
| [receipt-order](receipt-order.md) | Ordering receipts by the time in their IDs, so that they do not get dearer as they pile up. |
| [leader transfer](hand-over.md) | What a change of leader cost, and a transferee that rehearses. |
| [endurance](endurance.md) | Half an hour of `peak`, losing a node under load, and doubling the threads. |
| [memory-bound](memory-bound.md) | Where memory went in a bulk load, and the back-pressure that bounds it. |
| [full-disks](full-disks.md) | Curing full disks by deleting keys or adding nodes, and what ate the reserve. |
| [old-disks](old-disks.md) | Evidence that a disk is current, incarnations, and why a short wait and a seal were not enough. |
| [clone-search](clone-search.md) | A random search for lost commits among clones during changes of members, and which old bugs it finds. |
| [replica-parts](replica-parts.md) | Breaking a Raft replica into parts, and the proof that its behaviour stayed the same. |
| [failed-syncs](failed-syncs.md) | What a restart may trust after a sync has failed, tried on a real file system. |
| [damaged-disks](damaged-disks.md) | Why a node never deletes its own data, and every path that deletes any. |
| [copies-and-moves](copies-and-moves.md) | Telling a moved node from a copy, and a copied cluster from its original. |
| [worker](worker.md) | What is pure, and what a turn costs. |
| [threads-and-sockets](threads-and-sockets.md) | Who owns a connection, and how few wake-ups will do. |
| [pipelines](pipelines.md) | Many callers on one connection: overlapping commands with IDs, and committing plain writes in groups. |

| clusters | |
|---|---|
| [lost-majority](lost-majority.md) | Rebuilding shards from one survivor, naming the transactions that this breaks, and keeping the lost nodes out. |
| [placement](placement.md) | Forming, repairing and balancing up to 1,000 nodes, off the data path. |
| [messages-and-packets](messages-and-packets.md) | What a trade sends on 400 nodes, and what the pacing of links costs and saves. |
| [fleet](fleet.md) | Packets between machines, `ASYNC`, copysets against spreading, a choked network, and idle nodes. |
| [fleet-generator](fleet-generator.md) | How generators start together, share a check and time the bare network. |
| [scaling-runs](scaling-runs.md) | Every run on 5 to 40 machines and on 1,000 nodes, and an estimate for 400 machines. |
| [broken-links](broken-links.md) | Relaying around a link that has failed, at no cost while links work. |
| [slow-links](slow-links.md) | Keeping large transfers from delaying heartbeats, and from being sent twice. |
| [slow-nodes](slow-nodes.md) | Moving leaders off a machine that is slow but not dead, and off no other. |
| [events](events.md) | Letting a core that cannot log say what it does, and why. |
| [security](security.md) | TLS and users that cost nothing when unused. |
| [slow-log](slow-log.md) | Where a slow request's time went, in a reply that Redis clients can parse. |
| [stalled-shards](stalled-shards.md) | Making `status` measure progress, and not only leaders. |
| [console](console.md) | The whole cluster on one page, from any node. |

| knowing that it works | |
|---|---|
| [simulator](simulator.md) | Whole clusters from a seed. |
| [swarm-testing](swarm-testing.md) | Drawing features together, judging every reply, and how soon planted bugs are found. |
| [larger-workloads](larger-workloads.md) | Large values, restores and commands that read first, in the simulator and on real processes. |
| [cargo-mutants](cargo-mutants.md) | Every operator changed in turn, and the tests that were missing. |
| [invariants](invariants.md) | Each rule taken out in turn, to see that a test fails. |
| [independent-check](independent-check.md) | The promises, checked from outside by people who had not written the code. |
| [baseline](baseline.md) | The first complete commit, and its figures on the three workloads. |
| [load-generator](load-generator.md) | Offering load without flattering the server. |
| [offering-overload](offering-overload.md) | Clients that resend and give up, traffic drawn from a seed, and why the old generator hid a collapse. |
| [simulated-work](simulated-work.md) | Making work take time in the simulator, and checking that goodput holds. |
| [cost-when-unused](cost-when-unused.md) | Counting instructions, to see what TLS, expiry, the console and snapshots cost a trade. |
| [bugs](bugs.md) | The bugs that tests found up to `dffd4bf`: symptom, cause, fix and guard. |

| bugs, one to a file | |
|---|---|
| [abandoned-learner](bug-abandoned-learner.md) | A node that had failed while it was being filled kept its half-made replica until the whole repair was over, so the repair could not use that node and might never end. |
| [absent-members](bug-absent-members.md) | Each scan passed over the cache's entries for fields that were known to be absent, and those are now kept apart. |
| [accepted-claim](bug-accepted-claim.md) | A rebooted replica with a slow link to a leader that was leaving claimed for as long as writes went on, since acceptances told that leader of each claim first, so they now pass on the number below a claim. |
| [acked-far-anchor](bug-acked-far-anchor.md) | An acknowledged trade blocked its keys on healthy shards, even on its ID's, if its coordinator died together with the majority of an anchor that was another shard. |
| [acked-hostage](bug-acked-hostage.md) | An acknowledged trade blocked its keys on a healthy shard, if its anchor lost its majority just after the reply. |
| [advice-after-restart](bug-advice-after-restart.md) | After a restart, `status` could name a disk that was proved old as the one to trust, so each replica now reports that it was rolled back, and such a disk is named last and is called old. |
| [announced-claim](bug-announced-claim.md) | A third replica announced the claims of two rebooted ones faster than their slow link carried them, so each refused the other's for ever, and a claim is now announced only once its number is in use. |
| [archive-clock](bug-archive-clock.md) | An order may now name only a timestamp that some shard has reached, and a node drops any message whose timestamps are absurd. |
| [archive-memory](bug-archive-memory.md) | `ARCHIVE` now checks rights first, and stops decoding an order that has too many parts. |
| [async-beyond-room](bug-async-beyond-room.md) | A connection could have more `ASYNC` commands in flight than its worker had room for, and the rest now wait their turn. |
| [backup-among-expiries](bug-backup-among-expiries.md) | The sweep of expired keys deleted large hashes while pins were being made, and now waits a moment for them. |
| [backup-among-readers](bug-backup-among-readers.md) | A request that met an overdue large hash deleted it while pins were being made, and now waits a moment for them. |
| [backup-beside-stuck-one](bug-backup-beside-stuck-one.md) | The jobs of a backup that waited for a lost shard held all of a node's room for pages, so a shard now turns such a request away at once. |
| [backup-directory](bug-backup-directory.md) | The name of a backup's directory was never synced, and the draft of a failed first manifest made it count as not empty. |
| [backup-large-record](bug-backup-large-record.md) | The buffer for a record of 17 MiB doubled past a small node's budget for clients, and is now made at the right size. |
| [backup-many-jobs](bug-backup-many-jobs.md) | Each job of a backup could fetch a whole transaction at once, so a node now counts the pages that it fetches, and a leader loads none until it can send it. |
| [backup-refusal-as-page](bug-backup-refusal-as-page.md) | The quick refusals of a snapshot that waited for a lost shard passed for prompt pages, so another backup's late pages did not go one at a time. |
| [backup-never-ends](bug-backup-never-ends.md) | Deleting a large hash lost every pin that was being made on its shard, so such a write now waits a moment for them. |
| [backup-older-disks](bug-backup-older-disks.md) | A backup went on after every node went back to older disks, so each checkpoint now waits until every shard has confirmed the seals that came with its data. |
| [backup-run-twice](bug-backup-run-twice.md) | The slower of two runs wrote its unfinished manifest over the finished one, which compare-and-swap now prevents in directories too. |
| [backup-slow-link](bug-backup-slow-link.md) | A backup failed every time if a page could not cross a link between nodes within a deadline, so it now asks for pieces once its requests fail. |
| [block-behind-moved](bug-block-behind-moved.md) | A redirected connection was closed in the middle of a `MULTI` block, and the half that its client sent again ran by itself. |
| [block-memory](bug-block-memory.md) | The steps of a command now share its key, and a block that outgrows the clients' memory is refused. |
| [blocked-last-words](bug-blocked-last-words.md) | The error with which a node ends was written straight to standard error, and waited for ever on a full pipe. |
| [blocked-log](bug-blocked-log.md) | The thread that accepts connections and acts on signals also wrote log lines, and waited for ever on a full pipe. |
| [cached-password-guesses](bug-cached-password-guesses.md) | The cache of passwords answered a right guess at once, so a guesser could skip the slow hash by never waiting for the wrong ones. |
| [called-off-move](bug-called-off-move.md) | A leader with an old map could carry out a move that the planner had called off, and the newcomer's node then deleted a voter's data, which lost acknowledged commits if one more disk failed. |
| [certificate-not-yet-valid](bug-certificate-not-yet-valid.md) | A node whose wall clock was more than a day before its certificate was made refused its peers, and would not restart. |
| [circling-leaders](bug-circling-leaders.md) | A hot shard that made its leader look slow was moved every seven seconds without end, where the hold-down should have made such moves ever rarer. |
| [clock-answer-on-its-way](bug-clock-answer-on-its-way.md) | A shard's only voter took a reading from the start of its suspension for one from after it, and it now counts only the answers to later questions. |
| [clock-backup-period](bug-clock-backup-period.md) | The time from which a backup can be restored was fixed at its first checkpoint, and came from the slowest leader. |
| [clock-behind-and-slow](bug-clock-behind-and-slow.md) | A node with a wrong wall clock that had just lost its witnesses could start a lifetime, or date a commit, up to a fifth of a second early. |
| [clock-counter-leap](bug-clock-counter-leap.md) | A node believed its own wall clock if that had kept time with its monotonic clock, although one counter drives them both. |
| [clock-cut-until](bug-clock-cut-until.md) | A restore believed dates that were up to half a second late, which one fast clock could give although all three nodes ran. |
| [clock-dispute-since](bug-clock-dispute-since.md) | The start of history kept the date of a fast clock, and a leader now brings it back as soon as clocks agree. |
| [clock-erases-history](bug-clock-erases-history.md) | A page that was dated far ahead counted as old once the hybrid clock had leapt, and is now kept for a whole period from when that is noticed. |
| [clock-expiry](bug-clock-expiry.md) | A fast leader expired keys early and a slow node gave them too short a life, and both now go by a majority of clocks. |
| [clock-history-period](bug-clock-history-period.md) | Setting history's period moved its cutoff by the leader's own clock, and now moves it by the time that a majority of clocks have reached. |
| [clock-leap-cut-until](bug-clock-leap-cut-until.md) | This bug is partly fixed: a restore now refuses a time before which a leap during a cut has hidden a commit, but it cannot see one whose own date is in doubt, as just after the leap. |
| [clock-leap-until](bug-clock-leap-until.md) | A restore believed the late dates that a leader gave after both of its clocks had leapt, and now believes only a date that another clock has come near. |
| [clock-lone-dates](bug-clock-lone-dates.md) | `--since` believed the dates of commits that only one clock vouched for, so it could leave some out or take in old ones, and it now goes by the moment at which clocks agreed again. |
| [clock-lone-memory](bug-clock-lone-memory.md) | A node's memory of the time settled a dispute between two clocks, and now only a third clock does. |
| [clock-lone-sleep](bug-clock-lone-sleep.md) | A shard's only voter that could read no other clock dated its commits from before its suspension, and those dates are no longer believed. |
| [clock-near-until](bug-clock-near-until.md) | Two clocks that were up to two seconds apart counted as agreed, so a restore believed dates that were that much too late. |
| [clock-outage-until](bug-clock-outage-until.md) | A participant dated its part of a commit by the hybrid clock, which stands still through an outage once a fast clock has put it ahead. |
| [clock-paused-witness](bug-clock-paused-witness.md) | Two nodes whose memories of the time have differed now believe neither until clocks agree again, although one of them is paused or restarted. |
| [clock-redate-restart](bug-clock-redate-restart.md) | The sweep of old history logged a position that the hybrid clock could fall below again, and a new leader now starts above that position. |
| [clock-restore-until](bug-clock-restore-until.md) | `restore --until` stopped at a commit that a fast clock had dated, and now such dates are neither given nor believed. |
| [clock-retention](bug-clock-retention.md) | Every use of wall time went by one node's clock, and now goes by a majority of several nodes' clocks. |
| [clock-since](bug-clock-since.md) | History began at a date from one node's clock, which never fell, and now begins at the agreed time. |
| [clock-since-gap](bug-clock-since-gap.md) | The search for `--since` was sent past rightly dated commits by pages that a slow clock had dated, and no page is now dated earlier than it was written. |
| [clock-sleep-unseen](bug-clock-sleep-unseen.md) | The hybrid clock did not always show a leader that it had slept, so each message now carries its sender's wall clock. |
| [clock-sleeping-participant](bug-clock-sleeping-participant.md) | A participant that was suspended between a commit's Prepare and its Resolve dated its part too late, by as long as it had slept. |
| [clock-slow-answer-until](bug-clock-slow-answer-until.md) | A restore believed a date that was 399 ms late, because one slow answer seemed to confirm a fast clock which a prompt answer contradicted. |
| [clock-slow-outlives](bug-clock-slow-outlives.md) | While only two clocks ran and differed, a key was served until the earlier said that its time had come, and it is now refused once either does. |
| [clock-small-error-until](bug-clock-small-error-until.md) | This bug is open: a clock that is wrong by less than a reading can show misdates commits by that much, so a restore may leave out one that was acknowledged just before its time. |
| [clock-small-leap](bug-clock-small-leap.md) | A node deleted by readings of other clocks that its own counter had carried forward, and now deletes only by what those clocks have shown. |
| [clock-spell-restart](bug-clock-spell-restart.md) | A leader logged a position that the hybrid clock could fall below again, and its successor now starts above that position. |
| [clock-step-until](bug-clock-step-until.md) | A restore believed dates that were up to half a second late, from a leader whose wall clock had just stepped ahead. |
| [clock-stopped-expiry](bug-clock-stopped-expiry.md) | A write that sets an expiry now waits until another node has confirmed the time, and is refused if its lifetime counts from too early. |
| [clock-stopped-read](bug-clock-stopped-read.md) | A leader whose clocks had all been stopped went by the old time, and it now hears from another node before it judges a lifetime or dates a commit. |
| [clock-stopped-write](bug-clock-stopped-write.md) | A leader whose clocks had all been stopped wrote to a key whose time had passed, and then deleted the write with it. |
| [clock-votes-twice](bug-clock-votes-twice.md) | A machine with a wrong clock that came back with an empty disk within two seconds could outvote another node's clock, which then took a time a year ahead to have come. |
| [clone-among-five](bug-clone-among-five.md) | Among five voters, a clone took part on the word of three, and the fourth could still lead with the original and one of those three, so now every other voter must grant a claim. |
| [clone-beside-promotion](bug-clone-beside-promotion.md) | A voter that a clone had not asked could count the original during a change of members, and commits were lost, so votes now carry the incarnations, and a replica that learns of one gives up what it had counted. |
| [cloned-machine-id](bug-cloned-machine-id.md) | Cloned machines share `/etc/machine-id`, so their leftovers could serve an old state; a machine's network card and firmware UUID now count too. |
| [colliding-fields](bug-colliding-fields.md) | A scan could not end among fields that share a place, so one `HSCAN` of colliding names loaded a whole hash of 300 MiB. |
| [colliding-keys](bug-colliding-keys.md) | One `MGET` of 200,000 colliding keys ended the shard's leader, and then its successor. |
| [colliding-names](bug-colliding-names.md) | Every hash table had the same public seed, so one command with 200,000 colliding names kept a worker busy until the watchdog ended the node. |
| [commit-between-grants](bug-commit-between-grants.md) | An original could help to commit an entry between the two grants of its clone's claim, and neither answer named that entry if the leader then crashed, so a replica now claims twice and goes by the second answers. |
| [console-history-memory](bug-console-history-memory.md) | Nothing bounded the console's pages of history, and a node now holds one large page at a time, of at most 12 MiB. |
| [console-without-cert](bug-console-without-cert.md) | With `--require-client-certs`, a password alone still read stored values through the HTTP port. |
| [copies-in-blocks](bug-copies-in-blocks.md) | A block that reads before it writes was charged for the number of its steps, and is now charged for what it has read too. |
| [copies-of-wide-txn](bug-copies-of-wide-txn.md) | Any number of copies of a large request could join the first, and each was given its own outputs, so now only eight may. |
| [counting-block](bug-counting-block.md) | `DBSIZE` and `RANDOMKEY` added steps to a block that no limit counted, and they are now held to the same limits as `KEYS`. |
| [crash-after-recover](bug-crash-after-recover.md) | One crash after `tallyport recover` could leave the shard map's new group with no members, so that no node could join and every shard stayed at one copy. |
| [crash-after-refounding](bug-crash-after-refounding.md) | One crash after `tallyport recover` could leave a group that it had founded anew with no members, so that it never had a leader again and a second recovery deleted its log. |
| [crossed-sole-voters](bug-crossed-sole-voters.md) | After a power cut in a growing cluster, the simulator's operator left two sole voters waiting for good, and `status` blamed a missing replica although none was missing. |
| [crowded-backlog](bug-crowded-backlog.md) | In a crowd, a resumed node came back to an abandoned pipeline too late to know that its end was stale, and ran it. |
| [crowded-cursor](bug-crowded-cursor.md) | This bug is open: a writer can crowd one cursor so that `SCAN`, `HSCAN` or `SSCAN` gets an error there. |
| [crowded-scans](bug-crowded-scans.md) | A scan now returns no more keys from one cursor than it has taken room for. |
| [cursor-without-fingerprint](bug-cursor-without-fingerprint.md) | A cursor that a key's history gave while some shard was down was accepted if any part of its transaction still existed, and it is now refused. |
| [cut-off-node-calls-back](bug-cut-off-node-calls-back.md) | A node that was cut off named itself in its map again ten seconds after its clients had left, and now leaves itself out for as long as its replica has no leader. |
| [damaged-last-write](bug-damaged-last-write.md) | This lead is ruled out: storage does take such damage for a tear after a power cut, but the replica then has no evidence, and waits for the peer that holds the commit. |
| [damaged-replica-names-leader](bug-damaged-replica-names-leader.md) | A node whose replica was stopped as damaged kept naming that replica's last leader in `CLUSTER SLOTS` until the replacement had a copy, and now goes by the map. |
| [damaged-source](bug-damaged-source.md) | With one node `WAITING` and one `DAMAGED`, adding nodes and decommissioning stopped the shards that the damaged node led, and `decommission` never returned. |
| [damaged-while-refilled](bug-damaged-while-refilled.md) | A node whose new disk was damaged while it was being filled waited for a majority that its own unfinished learners denied it, so every shard stayed at two copies. |
| [damaged-witness](bug-damaged-witness.md) | A replica that had stopped as damaged was deleted with the commits that a fork had left out, and those are now set aside, and the replica is kept as diverged. |
| [decommissioned-quarantine](bug-decommissioned-quarantine.md) | A decommissioned node said that its directory could be deleted although files in its quarantine had not been compared with the forks, and it now names them instead. |
| [deep-pipelines](bug-deep-pipelines.md) | This bug is open: a connection that gets fewer than 256 commits in two seconds has its whole pipeline refused, although its commands are succeeding. |
| [deleted-admin-recovers](bug-deleted-admin-recovers.md) | This bug is open: a node that missed an admin's deletion, and can reach no node that knows of it, lets that admin run `recover` or `trust-disk`. |
| [deleted-admin-returns](bug-deleted-admin-returns.md) | An edit of the users was applied to the newest table without asking whether its sender was still an admin there, so a revocation could be undone for good. |
| [deleted-admin-trusts](bug-deleted-admin-trusts.md) | A node that had not yet heard of an admin's deletion carried out that admin's `trust-disk` at once, even beside nodes that knew. |
| [demoted-witness](bug-demoted-witness.md) | A witness that was demoted stopped counting although its successor had not answered as a voter, so an old disk could elect an old log, and a witness now counts for any disk that has missed its change of voters. |
| [dropped-while-waiting](bug-dropped-while-waiting.md) | A leader with too many messages waiting dropped the rest without a word, so a write could end in `UNKNOWN` although no node or link had failed. |
| [early-deletion](bug-early-deletion.md) | This lead is ruled out: files in quarantine go early only when a majority of every shard holds all that they held. |
| [effect-before-cause](bug-effect-before-cause.md) | A new leader now waits for its clock to reach its predecessor's read-timestamp bound, where it used to leap there. |
| [empty-log-file](bug-empty-log-file.md) | A crash that left the newest log file without a header made a later start call the disk damaged, and hid that file's writes from `salvage`, but both now read it. |
| [empty-node-damaged](bug-empty-node-damaged.md) | A node that had given up its last replica could refuse its own sound files at the next start, because a compaction had made its engine look as if it had lost a table. |
| [expiry-after-outage](bug-expiry-after-outage.md) | Just after an outage a leader still went by the time at which it began, so it wrote to keys that it deleted a moment later. |
| [failed-directory-sync](bug-failed-directory-sync.md) | A failed sync of the log's directory made the node abort and blame a bug, and it now exits with advice, as it does after any other failed sync. |
| [failed-manifest-sync](bug-failed-manifest-sync.md) | After a failed sync of its manifest, a change of options made RocksDB delete files that the manifest listed, and it may now delete nothing once it has failed. |
| [failed-probe](bug-failed-probe.md) | If opening `CURRENT` failed at one moment of a start, the node called its healthy disk damaged, and it now stops with an I/O error. |
| [failed-reclaim](bug-failed-reclaim.md) | This bug is open: if the compaction that follows a deletion on a full disk finds no space, it is not tried again, so the disk stays full until more is deleted or the node is restarted. |
| [fast-start-reorders](bug-fast-start-reorders.md) | A node's hybrid clock no longer starts at its own wall time, but follows its peers or the time that several clocks agree on. |
| [feed-beside-slow-links](bug-feed-beside-slow-links.md) | Pages that could no longer arrive in time held a node's whole budget for huge pages, and a link now gives them up. |
| [feed-crowd-memory](bug-feed-crowd-memory.md) | Each worker fetched its own copy of a large transaction, and a node now fetches only as many pages of history at once as it has room for. |
| [feed-large-transaction](bug-feed-large-transaction.md) | A long line now uses base64 wherever that is shorter, and a transaction whose old values cannot fit in a reply is given without them. |
| [feed-late-pieces](bug-feed-late-pieces.md) | In a long queue every turn came too late for more than the first piece of a slow page, so a late turn now asks at once for the piece that is missing. |
| [feed-leader-memory](bug-feed-leader-memory.md) | Nothing bounded the large records that a node loaded for its shards or queued for its peers, and both are now bounded for the whole node. |
| [feed-long-line](bug-feed-long-line.md) | A line that no reply could hold now shows each deleted hash as one change, as it always did a large one. |
| [feed-long-values](bug-feed-long-values.md) | A long line is now written only as fast as its client reads it, and each node makes room for one such line at a time. |
| [feed-older-disks](bug-feed-older-disks.md) | After every node went back to older disks, a consumer's cursor was still accepted, so cursors now carry a fingerprint of the leaders that sealed what they have seen. |
| [feed-pieces-room](bug-feed-pieces-room.md) | A page of a key's history that kept changing was kept in every version and could hold the room for pieces for ever, so only its latest version is now kept, and it gives way when it changes or is answered. |
| [feed-slow-link](bug-feed-slow-link.md) | A large record was dropped when it arrived, or was sent several times, and it is now sent once and kept, in pieces if it cannot come within a deadline. |
| [feed-slow-queue](bug-feed-slow-queue.md) | If a page took over 0.6 seconds to fetch, each of several consumers got its turn too late, so a large page that has missed a deadline is now fetched in pieces that are kept for the next request. |
| [fenced-auction](bug-fenced-auction.md) | Recipes that named their ID after the event could never be tried again once `OUTCOME` had fenced it. |
| [first-password-returns](bug-first-password-returns.md) | A node with an empty disk let the first admin password queue edits of the users, and committed those that were still queued when it joined. |
| [flipped-log-header](bug-flipped-log-header.md) | Eight bytes of a log file's header have no checksum, and one flipped bit there made the node abort or use gigabytes at every start, but now counts as damage. |
| [flood-of-checks](bug-flood-of-checks.md) | In a long surge of races among 240 coordinators, checks of queued guards took all of a worker's time, so that hardly anything committed and a reply missed the 3 seconds. |
| [forged-restore](bug-forged-restore.md) | An admin could fill an empty cluster with a hash whose counts were false, and a shard now checks all that it was given before it serves. |
| [forgotten-commit](bug-forgotten-commit.md) | An acknowledged trade blocked its keys on a healthy anchor, if that shard changed leaders just as a participant lost its majority. |
| [forgotten-fork](bug-forgotten-fork.md) | A group forgot all but its last 32 forks, so a witness that stayed away for longer kept nothing, and the oldest fork that is remembered now stands for the earlier ones too. |
| [fork-from-older-copy](bug-fork-from-older-copy.md) | Forks were ordered by their places in the log, so a lost map that knew of an earlier `trust-disk` could still delete writes that were acknowledged after a later one, and they are now ordered by term. |
| [free-memory-kept](bug-free-memory-kept.md) | Both allocators keep large blocks that are freed until another thread gives them back, so a small node passed its bound while that thread did not run, and the threads that load large rows now do it too. |
| [frozen-test-too-early](bug-frozen-test-too-early.md) | The test of the packages beside a frozen node could count trades from before the freeze, and so expect the callers to have left before they had any reason to. |
| [full-beside-empty](bug-full-beside-empty.md) | A leader counted on a follower that had no rows, so its full follower declined every entry and even deletes waited, and it now counts such a follower as missing. |
| [full-follower-ahead](bug-full-follower-ahead.md) | A late offer of a smaller snapshot made a full follower delete its rows although its log had since become the best of the followers', so it now keeps them if its log goes beyond the snapshot. |
| [full-follower-wiped](bug-full-follower-wiped.md) | A follower on a full disk gave up its rows for a smaller snapshot and then had no room to fetch it, so its shard stopped when one more node failed. |
| [full-manifest-sync](bug-full-manifest-sync.md) | RocksDB hid a failed sync of its manifest behind an earlier want of space, so it was allowed to delete files that the manifest listed, and such a sync is now learnt from its log. |
| [guard-crowd](bug-guard-crowd.md) | In a long queue for memory, the newest request now gets every other turn. |
| [guard-memory](bug-guard-memory.md) | A cache now lets go of a long string although requests pin its key, and the threads that read such strings share their free memory. |
| [half-mended-link](bug-half-mended-link.md) | A node that had adopted a relay for mere silence was never told what its peer had found, so small pongs brought it back to the bad link. |
| [head-never-reached](bug-head-never-reached.md) | A reply's `head` is now the newest commit and not the fastest clock, so `next` equals it once a consumer has caught up. |
| [held-back-too-long](bug-held-back-too-long.md) | A large write to a reserved key could get `OVERLOADED` from an idle shard. |
| [history-erased](bug-history-erased.md) | A record's size no longer depends on the cache, and nothing gives up history to make room for a record. |
| [history-long-names](bug-history-long-names.md) | Pages were bounded by the size of their records, and are now bounded by the length of their lines too. |
| [history-memory](bug-history-memory.md) | A coordinator now learns the size of a transaction's old values before it fetches them. |
| [idle-users](bug-idle-users.md) | Only the limit on open files bounded a user's idle connections, and `--memory` now limits their number too. |
| [joint-change-ends-unaware](bug-joint-change-ends-unaware.md) | A voter that had witnessed no claim could end a joint change without recording the clone's number, and then elect an old log with the original, so the numbers now go with all news of a commit, and are recorded first. |
| [key-history-no-ops](bug-key-history-no-ops.md) | A page of a key's history now ends after a bounded number of fruitless reads, and a run of writes that change nothing is skipped in one step. |
| [keys-memory](bug-keys-memory.md) | A long key scan now takes room among the large reads, and ends when its names would fill a reply. |
| [killed-and-rebooted](bug-killed-and-rebooted.md) | After `trust-disk` on an old copy whose machine had rebooted, the last commits were overwritten with no `DIVERGED`, so a copy of the files now counts as a disk that may be old, and after a rollback in place the witness sets those writes aside. |
| [killed-at-once](bug-killed-at-once.md) | A replica that had not heard of its last commits let them be overwritten after `trust-disk`, so it now keeps its last entries and says `DIVERGED` if the trusted disk was known to be old. |
| [killed-witness](bug-killed-witness.md) | A replica that was killed forgot how much was committed and so could not say `DIVERGED`, and it now saves its commit index with every write, and once more when its log falls quiet. |
| [known-rollbacks](bug-known-rollbacks.md) | Two nodes logged that they had been rolled back and then voted on each other's word, so a replica that knows this is now no witness, and believes only disks that are known to be current. |
| [lagging-witness](bug-lagging-witness.md) | A witness that had missed a change of members hid a claim from a leaving leader, which committed an entry with a clone's original, so every acceptance now carries the incarnations. |
| [large-between-waits](bug-large-between-waits.md) | Waits for lost shards added up along a pipeline, to 8 seconds, when large commands kept the rest of it in the socket. |
| [large-packets](bug-large-packets.md) | Two nodes whose link carried small packets but not large ones refused all work for each other's shards, although a third node reached both. |
| [last-timestamp](bug-last-timestamp.md) | A pin from a client is now refused unless some shard has reached its timestamp. |
| [late-after-stutter](bug-late-after-stutter.md) | A node that stood still for one to two seconds while a stale backlog was arriving took that time for its client's silence, and the rest for new. |
| [late-backlog](bug-late-backlog.md) | Writes that a paused node's closed window had kept in the client's kernel passed for new ones, and replaced values that had been acknowledged meanwhile. |
| [late-behind-proxy](bug-late-behind-proxy.md) | A proxy that decrypted a slow client's abandoned backlog handed it to a resumed node in whole commands, which the node took for new and ran. |
| [late-beside-giants](bug-late-beside-giants.md) | Beside twelve clients that wrote hashes of 120,000 fields, replies took up to 4.6 seconds with no fault, and on very scarce cores some still take more than 3. |
| [late-bursts](bug-late-bursts.md) | When 3,000 connections each sent a burst, the node read them all at once, and answered the last 14 seconds later. |
| [late-deep-in-pipeline](bug-late-deep-in-pipeline.md) | This bug is open: a command that lies more than 128 requests deep in a pipeline can be answered more than 3 seconds after the node read it. |
| [late-generation](bug-late-generation.md) | From generation 4,096 on, a rebuilt group had a term that its peers took for nonsense, so it never got a second replica, and the limit on terms now covers every generation. |
| [late-huge-backlog](bug-late-huge-backlog.md) | A paused node judged by counts of bytes and seconds where a backlog ended, and now waits for evidence that its client has nothing left to send. |
| [late-lease](bug-late-lease.md) | A late request hid what a shard had granted since, and the check that it confused has been removed. |
| [late-on-the-wire](bug-late-on-the-wire.md) | This bug is open: a write without an ID that is held up between its client and the node can replace a newer value long afterwards. |
| [late-quarantine-alarm](bug-late-quarantine-alarm.md) | Files in quarantine were compared with the forks only when they would have been deleted, so they are now compared as soon as every shard has a majority. |
| [late-slow-backlog](bug-late-slow-backlog.md) | Only the first second of a backlog was taken for stale, so over a slow link an abandoned write still replaced a newer value. |
| [late-small-window](bug-late-small-window.md) | If a paused node's sockets held less than 32 KiB, an abandoned write without an ID that came over a slow link could replace a newer value. |
| [late-under-tls](bug-late-under-tls.md) | TLS hid from a node that its input had been cut in the middle of a command, so it took an abandoned backlog for new writes and ran it. |
| [late-witness](bug-late-witness.md) | A replica that was sent a snapshot, or had been replaced, never saw the entries that contradicted its own, so a group now remembers where it went on from a trusted disk and tells such replicas. |
| [late-write](bug-late-write.md) | A node that was resumed after a pause ran the writes that had waited for it, over newer values that had been acknowledged meanwhile. |
| [leaked-log-files](bug-leaked-log-files.md) | Purged log files that lay before a gap in the numbers were never deleted after a kill, and a start now deletes them once the log has proved whole. |
| [leaps-outrun-time](bug-leaps-outrun-time.md) | The map's version leapt further than the terms did, so a node with a lost map could be shut out for good, and the version now leaps to the fork's term. |
| [lease-never-lapses](bug-lease-never-lapses.md) | Each new leader gave a lease its full five minutes again, so leaders now log what is left. |
| [leftover-lowers-log](bug-leftover-lowers-log.md) | An old disk must match the shortest log that each witness has reported, and that included reports from a disk that was known to be old, so now only answers that count are compared. |
| [listing-drops-voters](bug-listing-drops-voters.md) | A recovery imposes its map on the holders of a lost one, even for a listing, and they deleted every replica that it did not know, so they now keep those as diverged. |
| [log-queue-gaps](bug-log-queue-gaps.md) | The [fix for bulk loads](bug-unknown-in-bulk-load.md) let small writes shut out larger ones, did not see the bytes of fields and members, and took a wait for a lock for a slow disk. |
| [long-hostage](bug-long-hostage.md) | A long or backlogged pipeline of plain writes shared transactions across shards, so a lost shard could block its keys on healthy ones. |
| [long-keys-in-rows](bug-long-keys-in-rows.md) | This bug is open: every row of a hash or set repeats its key, so small requests on keys of kilobytes can make many shards log tens of megabytes at once, far beyond `--memory`. |
| [long-members](bug-long-members.md) | A draw's effort was the number of names that it copied or passed over, and a long name now counts as several. |
| [long-user-names](bug-long-user-names.md) | A session kept a user's name of any length while its password waited to be hashed, and a name that no user can have is now refused at once. |
| [loose-beside-tied](bug-loose-beside-tied.md) | `HISTORY KEY` went on waiting for a batch that had dropped its key and kept others, and got `OVERLOADED`. |
| [loose-key-history](bug-loose-key-history.md) | `HISTORY KEY` was refused for a key on a healthy shard, for as long as the anchor of a batch that wrote it was away. |
| [loose-receipt](bug-loose-receipt.md) | A participant that dropped its loose keys could keep a lock on a receipt that it no longer held in memory, and it now drops that lock too. |
| [lost-anchor](bug-lost-anchor.md) | A transaction's keys on a healthy shard stayed blocked for the whole outage of its anchor, although its coordinator was running and had already answered the client. |
| [lost-map-replaced](bug-lost-map-replaced.md) | Whole maps were compared by version alone, which brought deleted users back after `trust-disk`, so the version now leaps at a fork and a lost map is kept until it has been merged. |
| [lost-node-stays-named](bug-lost-node-stays-named.md) | This bug is partly open: while the shard map has no majority, a node with no replica of a healthy shard sends cluster-mode clients to that shard's old leader that has frozen or lost power. |
| [lost-planner-merges](bug-lost-planner-merges.md) | A history that was lost at `trust-disk` can have a majority of the map's group, and its planner put its own users over the cluster's, so it now merges no map which says that its own was lost. |
| [lost-users-return](bug-lost-users-return.md) | After `trust-disk`, a returning node's table of users could pass for the later one, so the edition now leaps whenever the map's group goes on from a trusted disk. |
| [many-broken-links](bug-many-broken-links.md) | A node that lost more than about 80 links at once left some shards unserved for far longer than 5 seconds, because its bounded pings ran out. |
| [merge-drops-voters](bug-merge-drops-voters.md) | A lost map's later placement prevailed even for a shard that had gone on from its earlier replicas, which deleted writes that were acknowledged after `trust-disk`, so such a shard now keeps its replicas. |
| [moved-after-failure](bug-moved-after-failure.md) | A `MOVED` could follow a write that had taken effect behind a failed command, so a client that resent its whole pipeline ran the two out of order. |
| [moved-after-setting](bug-moved-after-setting.md) | A command was answered `MOVED` although its connection had changed a setting or a user, so a client that resends whole pipelines could make that change again, over a newer one. |
| [moved-demands-unwritten](bug-moved-demands-unwritten.md) | A replica that had just moved supported no log shorter than one that its leader had reported from memory and then lost in a power cut, so three sound replicas elected nobody, and a grant now names only what was written with it. |
| [moved-pipeline](bug-moved-pipeline.md) | A read in a pipeline that TCP had cut was answered `MOVED` although a write beside it ran, so a client that resends whole pipelines made that write twice. |
| [newer-map-returns](bug-newer-map-returns.md) | After `trust-disk`, a map that the map's own group had lost made the planner take itself for superseded for ever, so the planner now merges such a map and commits the result under a higher version. |
| [no-descriptors](bug-no-descriptors.md) | Clients got three quarters of the limit on open files, whatever the rest of the node held, so the log could fail to open its next file. |
| [no-replica-is-down](bug-no-replica-is-down.md) | `status` could say that no replica was down, and stop advising to bring one back, while the only node with the last commits was down. |
| [old-copy-over-salvage](bug-old-copy-over-salvage.md) | A start took an old copy that had been put over a salvaged directory for the whole log and deleted the newer files, and it now calls that damage and changes nothing. |
| [old-machines-in-turn](bug-old-machines-in-turn.md) | A disk that was told that it had been superseded only asked again, as after a reboot, so two such disks and a node that was behind lost acknowledged writes, and such a disk now counts as known to be old. |
| [old-machines-return](bug-old-machines-return.md) | Two nodes that moved together vouched for each other and left behind a majority that knew nothing of it, so a replica that has moved is now no witness, and believes only disks that are known to be current. |
| [old-machines-same-address](bug-old-machines-same-address.md) | Only a new address counted as a move, so a copy of the files or another machine ID now does too, and the bug stays open only for clones that differ in nothing which a node can see. |
| [old-map-rebuilds-again](bug-old-map-rebuilds-again.md) | A survivor that was put back to a copy from before `tallyport recover` obeyed it again if a peer still had the recovery's map, so the instruction now holds only under the evidence that the survivor had when it was chosen. |
| [open-blocks](bug-open-blocks.md) | A block was charged for the bytes of its words and for its steps, and is now charged for the places of its words and the formats of its replies too. |
| [open-seeds](bug-open-seeds.md) | Five seeds of the simulator failed at `eac4f81`, two through bugs of the system and three through faults of the simulator, and all five have been traced. |
| [operator-asks-newcomers](bug-operator-asks-newcomers.md) | This fault of the simulator is open: in seeds 810040452 and 810092748 its operator never ran `trust-disk`, because it asked for `status` only on nodes that had yet to learn that they had joined. |
| [ordinary-pages](bug-ordinary-pages.md) | An ordinary page of history, or one that took several rounds, got no further from one try to the next, so pages are now made smaller after a miss. |
| [original-never-told](bug-original-never-told.md) | The planner's verdict on an old copy was addressed by the node's ID, which could lead to the moved node instead, so it now goes to the copy's own address as well. |
| [originals-return](bug-originals-return.md) | Two nodes that had moved to new directories missed acknowledged keys when they were started on the old ones, so a directory that runs as a node now marks that node's other directories on the machine as rolled back. |
| [outrun-claim](bug-outrun-claim.md) | Each of two rebooted replicas heard of the other's claim from the third before the claim arrived, and refused it as taken, so their shard never served, and the news now says whose claim it was. |
| [overflow-oracle](bug-overflow-oracle.md) | `TXN`'s `ADD` needed only the right to write, although whether it overflows tells what the counter holds. |
| [overload-never-ends](bug-overload-never-ends.md) | After two seconds of overload, a connection had 97% of its later pipelines refused, for good. |
| [overlooked-log-file](bug-overlooked-log-file.md) | If asking for a log file's status failed at a start, the node went on without that file, and called its disk damaged or lost its last write, but it now stops with an I/O error. |
| [overtaken-after-pause](bug-overtaken-after-pause.md) | The two seconds for which a redirected connection stays open could pass before its client had seen the `MOVED`, so the write behind it was left unanswered, and was sent again first. |
| [overtaken-expiry](bug-overtaken-expiry.md) | While a stuck intent held an overdue key, a write that could share the key was acknowledged, and it vanished when the key was at last deleted. |
| [overtaken-on-the-wire](bug-overtaken-on-the-wire.md) | This bug is open: if a write is delayed for over two seconds behind a command that is answered `MOVED`, it gets no reply, and a client that sends it again may have it run first. |
| [overtaken-redirect](bug-overtaken-redirect.md) | A write that was on its way behind a redirected read got no reply, so its client sent it again, and it could land before the read did. |
| [pages-never-in-time](bug-pages-never-in-time.md) | This bug is open: over a slow link, a page of a key's history that keeps changing can be refused for ever, and so can a crowd of readers on a very slow one. |
| [parallel-commits](bug-parallel-commits.md) | A transaction that committed in one round could keep a healthy shard's keys blocked for a whole outage of another shard, so the protocol was removed. |
| [partial-backup-late-commit](bug-partial-backup-late-commit.md) | A partial backup could hold a change without the commit on which it was built, and now fails instead of reporting success. |
| [partial-backup-stuck](bug-partial-backup-stuck.md) | A backup of the healthy shards never ended, if one of them held a vote of a transaction that also touched a lost shard. |
| [patience-restarts](bug-patience-restarts.md) | Each new leader gave a batch's silent anchor its full time again, so a planned transfer soon after a change of leader got a loose key `OVERLOADED` on a healthy shard. |
| [patterns-for-each](bug-patterns-for-each.md) | Each connection kept its own compiled copy of its user's key patterns, which nothing counted, and they now share one. |
| [paused-bursts](bug-paused-bursts.md) | After a standstill a node read every connection's burst at once, and answered some up to 15 seconds later. |
| [paused-original](bug-paused-original.md) | An original that was only paused wrote over the file that said it was rolled back, so its copy now replaces that file with a new one. |
| [ping-storm](bug-ping-storm.md) | After a short outage of a limited network, idle nodes kept that network full for good with their pings, and shards with a majority refused work. |
| [pipeline-gap](bug-pipeline-gap.md) | When a disk that several shards shared stalled for 2.8 seconds, some writes of a batch were dropped and later ones took effect, though no shard was lost. |
| [pipelined-locate](bug-pipelined-locate.md) | Sixty pipelined `LOCATE`s took 6 seconds during an outage, because only requests to the coordinator had their command's deadline. |
| [planned-reboot](bug-planned-reboot.md) | This bug is open: the shard waits for `trust-disk`, because every way to end the wait either admits an old disk that is refused today or makes an ordinary restart wait instead. |
| [pooled-block](bug-pooled-block.md) | A pipeline of the Python client could put a connection back in mid-block, so that another thread's `GET` returned `QUEUED` as if it were the value. |
| [pooled-failed-watch](bug-pooled-failed-watch.md) | The Python client put a connection back after its `WATCH` had failed, so the next block on it was aborted for a watch that it never had. |
| [pooled-snapshot](bug-pooled-snapshot.md) | The Python client let one thread pin a connection that another thread then read stale values from. |
| [power-cut-bad-disk](bug-power-cut-bad-disk.md) | This bug is open: the two sound nodes wait for `trust-disk`, because they cannot be told from a pair in which one disk is old. |
| [power-cut-new-address](bug-power-cut-new-address.md) | This bug is open, and is the price of a worse one's fix: if every node reboots and one comes back at a new peer address, its shards wait for `trust-disk`. |
| [power-cut-new-fingerprint](bug-power-cut-new-fingerprint.md) | This bug is open, and is the price of a worse one's fix: if machines draw a new ID at each boot, or their file system numbers its inodes anew at each mount and has no times of birth, every reboot counts as a move. |
| [preferred-leftover](bug-preferred-leftover.md) | A rebooted disk that a peer told of its later incarnation kept the trust that the flag had given it at its start, and lost acknowledged writes, so that news now withdraws the trust. |
| [preferred-old-disk](bug-preferred-old-disk.md) | With `--prefer-availability`, a node that had found its disk rolled back voted after half a second, so the flag no longer covers a disk that is known to be old. |
| [promoted-without-rows](bug-promoted-without-rows.md) | A full learner that gave up its rows just as it was promoted refused every later snapshot as a learner must, and it now goes by the membership that comes with the offer. |
| [proto-field](bug-proto-field.md) | `HGETALL` through the TypeScript client left out a field named `__proto__`, so an inventory could hold an item that its listing did not show. |
| [proved-old-witness](bug-proved-old-witness.md) | A node that a leader had proved old answered as if it had merely rebooted, so a second old disk took part on its word; the proof now counts as a known rollback. |
| [queued-without-watch](bug-queued-without-watch.md) | The Python client sent commands that had been queued after a lost watch if a later `WATCH` came before the block's end, and it now refuses that block. |
| [quit-after-pause](bug-quit-after-pause.md) | A node that had stood still kept the last byte of its replies, and the connection, for good if the client had sent `QUIT` and closed its sending side. |
| [read-after-exec](bug-read-after-exec.md) | The Python client ran a block twice if its `EXEC` was sent by hand and a later read on the same pipeline lost its connection. |
| [read-before-moved](bug-read-before-moved.md) | A `TXN` was answered `MOVED` although a read and then a write had run before it, so a client that resends whole pipelines got a read that saw the later write. |
| [read-hostage](bug-read-hostage.md) | Reads between pipelined writes joined their transaction, so the loss of its anchor left read locks on healthy shards. |
| [readable-data-files](bug-readable-data-files.md) | A node's files and a backup's were made with the usual mode, which lets anyone read them. |
| [rebuilt-again](bug-rebuilt-again.md) | A survivor that was put back to a copy from before `tallyport recover` obeyed the recovery again and answered without later commits, so the instruction now lapses as soon as its group begins to grow. |
| [recover-abandoned-listing](bug-recover-abandoned-listing.md) | The simulator took an interrupted `tallyport recover` to have rebuilt a shard when it was the planner that had changed the map, and so called a true listing false. |
| [recover-borrowed-write](bug-recover-borrowed-write.md) | `tallyport recover` could list an aborted transaction as half applied, and show a write as applied that was never made. |
| [recover-dates](bug-recover-dates.md) | `tallyport recover` printed readings of the logical clock as if they were dates, and now says what they are and how far that clock is from the wall time. |
| [recover-denies-first-send](bug-recover-denies-first-send.md) | `tallyport recover` could list a resend's writes as not applied although the first send had made them. |
| [recover-denies-recorded-commit](bug-recover-denies-recorded-commit.md) | The listing of `tallyport recover` could disagree with a commit that an anchor had recorded, so an operator who followed it would have made writes twice, or not at all. |
| [recover-diverged-successor](bug-recover-diverged-successor.md) | If the shard map had put a new replica on a node that kept a diverged replica of the same shard, `tallyport recover` waited without end for the new one to be read. |
| [recover-forgetful-anchor](bug-recover-forgetful-anchor.md) | If a rebuilt anchor had forgotten a commit, `tallyport recover` aborted a survivor's part of it although the coordinator remembered it, and so left the transaction half applied. |
| [recover-forgotten-revival](bug-recover-forgotten-revival.md) | A second `tallyport recover` could call a whole transaction half applied, if the first had revived one of its attempts. |
| [recover-gives-up-early](bug-recover-gives-up-early.md) | `tallyport recover`, run again just after its survivor had restarted, could report a failure although every group had been rebuilt and elected its leader. |
| [recover-hides-retry](bug-recover-hides-retry.md) | `tallyport recover` could list a write only as aborted although a later attempt of the same transaction had applied it, so an operator would have made it twice. |
| [recover-known-retry](bug-recover-known-retry.md) | A second `tallyport recover` could list a write only as not applied, although a retry had made it, so an operator would have made it twice. |
| [recover-open-beside-retry](bug-recover-open-beside-retry.md) | `tallyport recover` could list a write only as not applied although a retry had applied it, if the intent of the first attempt was still open. |
| [recover-record-copies](bug-recover-record-copies.md) | After `tallyport recover`, the shard of a transaction's ID could commit a write that was listed as not applied, or abort one that had committed. |
| [recover-remembered-commit](bug-recover-remembered-commit.md) | `tallyport recover` could list a write as not applied, which a coordinator then had the rebuilt shard apply, so an operator would have made it twice. |
| [recover-revived-abort](bug-recover-revived-abort.md) | A survivor that was a deposed leader could abort its part of a committed transaction, and `tallyport recover` did not list that transaction. |
| [recover-revived-attempt](bug-recover-revived-attempt.md) | `tallyport recover` could call a transaction half applied although all of it was there, if the survivor of its anchor was a deposed leader. |
| [recover-revived-deletion](bug-recover-revived-deletion.md) | If a survivor was a deposed leader that had logged a commit which its group refused, `tallyport recover` left it half applied and unlisted, unless a participant's part had a `SET`, an `ADD` or the ID. |
| [recover-revived-refusal](bug-recover-revived-refusal.md) | If a survivor was a deposed leader that had refused an attempt which its successor committed, `tallyport recover` did not list that attempt's open intents, and they could go either way. |
| [recover-same-timestamp](bug-recover-same-timestamp.md) | `tallyport recover` could show one transaction's writes under another, or leave out a half-applied one, if two shards had given them the same timestamp. |
| [recover-unmarked-entries](bug-recover-unmarked-entries.md) | In entries from before the marks of resolutions, `tallyport recover` could again list an aborted transaction as half applied, and show a write as applied that was never made. |
| [recover-survivors-retry](bug-recover-survivors-retry.md) | `tallyport recover` could list a survivor's write only as not applied although that survivor had applied a retry of it, so an operator would have made it twice. |
| [recover-stalled-coordinator](bug-recover-stalled-coordinator.md) | A coordinator could have a write applied that `tallyport recover` had listed as not applied, or leave a transaction half applied that was not listed at all. |
| [recover-stalled-disk](bug-recover-stalled-disk.md) | `tallyport recover` read only what disks had finished writing, so a write that was stalled took effect after a listing that left it out or denied it. |
| [recover-trimmed-abort](bug-recover-trimmed-abort.md) | `tallyport recover` gave no sign of a half-applied transaction if a survivor had aborted its part in an uncommitted entry, and the anchor's log no longer had the commit. |
| [recover-unproved-denial](bug-recover-unproved-denial.md) | `tallyport recover` could list a write as not applied although a retry, a resend or a smaller batch had made it, so an operator would have made it twice. |
| [recover-unproved-fate](bug-recover-unproved-fate.md) | `tallyport recover` could call a retried transaction half applied although an earlier attempt had filled the gap, since it doubted that only in the cases that had been seen. |
| [recover-waits-for-ever](bug-recover-waits-for-ever.md) | `tallyport recover` waited without end if its source had stopped as old, was found damaged or had rebooted, and running it again did not always help. |
| [redirect-after-unordered](bug-redirect-after-unordered.md) | A read that was sent while its connection was `UNORDERED` did not stop a later `MOVED`, although the writes after `CLIENT UNORDERED OFF` are ordered behind it. |
| [redirected-for-good](bug-redirected-for-good.md) | A client that sent commands faster than it read their replies was refused for ever after a `MOVED`, and its connection now ends two seconds after that reply is sent. |
| [refused-block-id](bug-refused-block-id.md) | A block with a malformed or forbidden `WATCH`, or with an overlong key in some commands, stored an abort under its ID, so the corrected block could never run under it. |
| [refused-read-before-moved](bug-refused-read-before-moved.md) | A read that its session had refused for overload did not count as a read before a write, so a `MOVED` could follow the two. |
| [refused-watch-reads-as-final](bug-refused-watch-reads-as-final.md) | `EXEC` answered `EXECABORT` after a `WATCH` that had only been refused as `UNAVAILABLE` or `OVERLOADED`, and now treats it as any other `WATCH` that failed. |
| [refused-write-before-moved](bug-refused-write-before-moved.md) | A plain write that was refused before it was compiled, or any command that was dropped for want of memory, did not keep a `MOVED` from following. |
| [removed-members](bug-removed-members.md) | Each listing passed over all the members that its request had removed, which counted for nothing, and they now count as its effort. |
| [replies-to-copies](bug-replies-to-copies.md) | The clients' memory was checked only when a turn ended, and it is now also checked as large replies are written. |
| [resent-after-hang-up](bug-resent-after-hang-up.md) | A node that hung up on a long pipeline after a standstill made its client send the whole of it again, with the writes that had committed. |
| [resent-large-pipeline](bug-resent-large-pipeline.md) | A pipeline that filled its queue with fewer than 1,024 commands went shard by shard to its end, so its client timed out and its writes were repeated. |
| [resent-pipeline](bug-resent-pipeline.md) | Once batches were kept within a shard, a long pipeline of plain writes outlasted its client's timeout, so with no fault go-redis made each write up to four times. |
| [resent-whole-lines](bug-resent-whole-lines.md) | A client that wrote its pipeline fifty commands at a time passed for a shared connection, was hung up on, and repeated its writes. |
| [restart-hides-witness](bug-restart-hides-witness.md) | An old disk that restarted without rows took a snapshot's voters for those of its log and could elect an old log, so such a replica now counts every witness that names voters. |
| [restore-beside-snapshot](bug-restore-beside-snapshot.md) | A restore waited until each empty shard was idle, which a client could prevent for ever, so a claim now ends the shard's snapshots and turns new requests away. |
| [restore-large-outcomes](bug-restore-large-outcomes.md) | A restore could put two large outcomes in one order, which the node refused, and it now sends such an outcome alone. |
| [restore-large-value](bug-restore-large-value.md) | This bug is open: a restore fails every time if a single value cannot reach a majority within a deadline. |
| [restore-slow-link](bug-restore-slow-link.md) | A restore failed every time if a batch could not reach a majority within a deadline, so it now sends smaller ones once its requests fail. |
| [restore-until-again](bug-restore-until-again.md) | A restore was named by a position that moved with every checkpoint, and is now named by its last transaction. |
| [restored-beside](bug-restored-beside.md) | Two nodes that were started on old copies in other directories vouched for each other although neither machine had rebooted, so a machine now compares a disk with every mark that it has for that node. |
| [restored-over](bug-restored-over.md) | raft-engine panicked at a gap between two log files, so the files are now checked to follow on from each other first, and a gap is reported as damage. |
| [revoked-between-workers](bug-revoked-between-workers.md) | A request that one worker passed to another went on under the newer users, and it is now refused unless both go by the same edition. |
| [revoked-on-stalled-disk](bug-revoked-on-stalled-disk.md) | A node enforced new users only once it had saved them, and went on coordinating meanwhile. |
| [revoked-without-seeds](bug-revoked-without-seeds.md) | Only the node that a client spoke to checked its rights, and that node learnt of a revocation only from the planner or its `--join`. |
| [rounded-integer-reply](bug-rounded-integer-reply.md) | An integer reply near or beyond 2^53 came out of the TypeScript client as another number, so the outcome of a block could show a balance that never was. |
| [runbook-no-survivor](bug-runbook-no-survivor.md) | For a shard with no survivor, the runbook said to copy its keys from a backup, which duplicates items. |
| [s3-late-manifest](bug-s3-late-manifest.md) | An upload that a gateway had held landed on top of the last manifest, so the manifest is now replaced only by compare-and-swap. |
| [s3-leaked-leases](bug-s3-leaked-leases.md) | Each start that could not write its manifest left a lease under a new ID, so the ID is now stored first. |
| [s3-outage](bug-s3-outage.md) | A failed upload ended the command within seconds, and is now tried again for as long as an outage of the cluster is waited out. |
| [salvage-understates](bug-salvage-understates.md) | `tallyport salvage` counted losses only against the records that survived, and it now also reports the writes that are missing from the log's end, and any record that is lost from within it. |
| [salvage-without-map](bug-salvage-without-map.md) | A quiet node had a single copy of its own record, without which `tallyport salvage` gave up, so the log now always holds spare copies. |
| [salvage-without-witness](bug-salvage-without-witness.md) | With `WITNESS` lost, a salvage said that any amount might be missing and yet did not mark the replicas as rolled back, and it now does. |
| [scan-emptied-hash](bug-scan-emptied-hash.md) | A scan could miss a hash that existed throughout, if its shard removed the last field before it heard of the commit that had added another. |
| [second-leap](bug-second-leap.md) | The second of two trusted disks leapt up to a minute's worth of terms ahead of the clock, so its history could prevail over a later trust, and terms now grow 16 times as fast with time. |
| [second-slow-node](bug-second-slow-node.md) | A node that was well again still counted as its copyset's one slow node, so a second that became slow kept its leaders for up to five minutes. |
| [set-aside-damages-log](bug-set-aside-damages-log.md) | A turn that only set entries aside made a write that the next start took for damage, so a replaced node that had said `DIVERGED` lost its files when it was started again. |
| [set-aside-fails](bug-set-aside-fails.md) | A node that had been replaced did not ask whether its last writes had been set aside before it gave up its files, and it now stops and keeps them if that failed. |
| [shared-hostage](bug-shared-hostage.md) | Pipelined writes without IDs shared one transaction across shards, so the loss of its anchor blocked keys on healthy shards that had each been written alone. |
| [shared-outage](bug-shared-outage.md) | A shared connection whose callers kept resending for a lost shard was taken to be overloaded, and then refused the commands for healthy shards too. |
| [shared-overload](bug-shared-overload.md) | While a shard was lost, reads for healthy shards could get `OVERLOADED` because they shared a batch with a read that had queued for the lost one. |
| [shop-negative-price](bug-shop-negative-price.md) | A listing at a negative price gave its buyer coins that were never in the game. |
| [simulator-checks](bug-simulator-checks.md) | Seventeen seeds failed through faults of the simulator and not of the system, and two of its checks asked less than is promised. |
| [since-after-recovery](bug-since-after-recovery.md) | A start by time is no longer moved up to where history is whole, and a shard that was rebuilt notes when its history begins. |
| [slow-command-starves](bug-slow-command-starves.md) | This bug is open: a command that needs over half a second from its read to its commit gets `OVERLOADED` from a healthy shard, if its source is written all the time. |
| [slow-disk-bursts](bug-slow-disk-bursts.md) | A node with a slow disk could keep its leaders for over five seconds, because each large write made its disk look busy and not slow. |
| [slow-node-gives-way](bug-slow-node-gives-way.md) | A fix for too many slow nodes kept a second slow node from being found in a cluster that had grown, so it was undone. |
| [small-requests-wait](bug-small-requests-wait.md) | Each worker could keep 16,384 small requests waiting however little memory it had, and that number now follows its memory. |
| [snapshot-hides-witness](bug-snapshot-hides-witness.md) | An old disk that had taken a snapshot's membership but not yet its rows stopped counting a demoted witness and could elect an old log, so it now compares witnesses with the voters that its own log has reached. |
| [snapshot-writes](bug-snapshot-writes.md) | Inside a snapshot, a write that reads first was answered from the old moment if it found nothing to do there, so `FLUSHALL` could say `OK` and delete nothing. |
| [sole-heir-crashes](bug-sole-heir-crashes.md) | This bug is open: if a shard's only replica is being moved, and the new node's process crashes after it has caught up and before it has recorded its evidence, the shard waits for `trust-disk` although both nodes run and both disks are sound. |
| [sole-voter-in-change](bug-sole-voter-in-change.md) | An old disk of a voter that could commit alone was believed during a joint change, and lost commits, so it now waits as any only voter does. |
| [spinning-expiry](bug-spinning-expiry.md) | A worker could spin while a snapshot was beginning, if an overdue key's lock had a full queue. |
| [spop-then-copy](bug-spop-then-copy.md) | A block that popped from a large set and then copied it duplicated one member and lost another, because its trial read and its transaction each made their own draw. |
| [stale-after-handshake](bug-stale-after-handshake.md) | A healthy node refused the first writes of a client that had taken two seconds over its TLS handshake, and said that it had stood still. |
| [stale-among-many](bug-stale-among-many.md) | The memory for withholding replies was shared among all of a node's connections, so among many idle ones a shared connection's callers never fell quiet, and were refused for good. |
| [stale-for-callers](bug-stale-for-callers.md) | After a node had stood still, a connection that was shared by a few callers with long pipelines had every write refused for as long as it was busy. |
| [stale-for-good](bug-stale-for-good.md) | This bug is open: after a node has stood still, a connection that streams writes without IDs, and never waits, has them refused until it is idle for a moment or connects again. |
| [stale-for-minutes](bug-stale-for-minutes.md) | This bug is open: after a node has stood still, a connection that had much waiting and is never quiet for a second has its writes without IDs refused until it is quiet or connects again. |
| [stalled-disk-hang](bug-stalled-disk-hang.md) | Measuring the disk takes the engine's lock, and both `INFO` and the main thread measured it for themselves. |
| [stalled-disk-read](bug-stalled-disk-read.md) | RocksDB wrote to its own log file with its mutex held, and a worker's look into the engine's caches may need that mutex. |
| [starved-by-movers](bug-starved-by-movers.md) | A command that reads first got `OVERLOADED` from a healthy shard, if the writers of its source also read first. |
| [starved-in-line](bug-starved-in-line.md) | A key that could serve all of its clients in under a second refused some of them with `OVERLOADED`, because of a rule that was meant for overload. |
| [starved-rename](bug-starved-rename.md) | A command that reads before it writes got `OVERLOADED` from a healthy shard, if its source was written once in each round trip. |
| [stored-abort-refused](bug-stored-abort-refused.md) | If the reply to a stored fence or abort was lost and the shard was then busy, the request got `OVERLOADED` or `UNAVAILABLE`, although it had settled its ID for good. |
| [stranger-files](bug-stranger-files.md) | Connections that never logged in could hold so many descriptors that a secure node exited when its log needed a file. |
| [stranger-memory](bug-stranger-memory.md) | What TLS holds now counts against the clients' memory, and unfinished handshakes have a bound in bytes. |
| [stream-after-pause](bug-stream-after-pause.md) | After a standstill a session ran further commands while it was streaming a long line of history, which ended the node, and a stream now always holds them back. |
| [stuck-on-cut-off-node](bug-stuck-on-cut-off-node.md) | This bug is open, and is the price of a right answer: a stock cluster client that reads and trades is never redirected, so it stays with a node that is cut off until it refreshes its map. |
| [third-round-unknown](bug-third-round-unknown.md) | On slow disks, a batch of pipelined writes could commit and still be answered `UNKNOWN`, because its deadline allowed for one round after its Prepares and it needed two. |
| [throttled-by-one-wait](bug-throttled-by-one-wait.md) | This bug is open: on a node that is called slow, one write that waits for a lock gets the next write of that key refused with `OVERLOADED`, although nobody else wants the key. |
| [throttled-key](bug-throttled-key.md) | A slow node refused most writes to a key that had once been contended, for as long as anybody wrote it. |
| [torn-manifest-batch](bug-torn-manifest-batch.md) | A volume that filled between two records of the manifest let a change of options delete the files that the first one listed, and such a change is now put off, or else stops the disk. |
| [trimmed-under-follower](bug-trimmed-under-follower.md) | A leader with a large log discarded entries that a healthy follower had lacked for a tenth of a second, so that follower needed a snapshot and its shard could not bear a failure meanwhile. |
| [trusted-after-move](bug-trusted-after-move.md) | If a shard had moved in the history that its trusted disks lacked, that history could go on, and the trusted disks were then deleted as leftovers, so a replica whose fork its group never saw now stops as diverged. |
| [trusted-newcomer](bug-trusted-newcomer.md) | With `--prefer-availability`, or after `trust-disk`, a new replica that had waited half a second to be added deposed its shard's leader, and requests got `UNKNOWN` with no fault. |
| [trusted-twice](bug-trusted-twice.md) | No design can tell which of two such histories is the later, but whichever gives way is now kept and reported as `DIVERGED`. |
| [two-majorities](bug-two-majorities.md) | This bug is open: if a shard has moved since its trusted disks were copied, the other history can serve it again without the writes that were acknowledged after `trust-disk`, and no design can prevent that. |
| [two-of-five-wait](bug-two-of-five-wait.md) | Among five voters, one that had moved and one that had rebooted each waited for ever for a credible answer from the other, so beyond a leader's majority any grant now counts. |
| [two-slow-of-three](bug-two-slow-of-three.md) | Delays that move between nodes within seconds can get two of three called slow, until a hold-down ends. |
| [two-voters-leftovers](bug-two-voters-leftovers.md) | In a group of two voters, the leftovers of two moves vouched for each other, so a superseded disk now waits there, but two clones that each meet the other's original are still open. |
| [unanswered-racers](bug-unanswered-racers.md) | With 240 coordinators, a surge of races for hot keys fell to a hundredth of its rate of final answers; that livelock is fixed, but its seed still fails for its latency. |
| [unavailable-beside-giants](bug-unavailable-beside-giants.md) | Beside huge `HSET`s, requests got `UNAVAILABLE` and `UNKNOWN` with no fault, and on starved cores some still do. |
| [unaware-witness](bug-unaware-witness.md) | A rebooted disk from an earlier incarnation was believed until it had asked its own questions, so a second old disk could take part on its word, and a request now tells the witness its latest incarnation. |
| [unbounded-turn](bug-unbounded-turn.md) | A turn took every message that had arrived, so links that cleared after congestion could make a reply miss the 3 seconds. |
| [undo-compared-serial](bug-undo-compared-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number under a comparison by size, which the feed shows as a plain add. |
| [undo-drops-expiry](bug-undo-drops-expiry.md) | `undo.py` made keys anew, without their expiry times. |
| [undo-guarded-serial](bug-undo-guarded-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number by comparing and adding, which returns no value. |
| [undo-later-serial](bug-undo-later-serial.md) | `undo.py` wound back a counter from which a later transaction had taken a serial number, if the reversed one had returned no value itself. |
| [undo-read-serial](bug-undo-read-serial.md) | `undo.py` wound back a counter whose next serial number a client had read but not yet taken, and it now winds back only the keys that are named as amounts. |
| [undo-repeats-serial](bug-undo-repeats-serial.md) | `undo.py` wound back a counter of serial numbers as if it were a balance. |
| [undo-replaced-serial](bug-undo-replaced-serial.md) | `undo.py` still wound back a counter of serial numbers if the feed showed its old and new values, and not an `add`. |
| [undo-rounded](bug-undo-rounded.md) | The feed printed amounts beyond 2^53 as JSON numbers, which jq and JavaScript round. |
| [undo-strands-auction](bug-undo-strands-auction.md) | A reversed transaction keeps its outcome, so a recipe with a fixed ID answered `committed` and did nothing. |
| [unknown-at-a-transfer](bug-unknown-at-a-transfer.md) | A request could be answered `UNKNOWN` with no fault, if the shard of its ID changed leaders just as its 2 seconds ran out. |
| [unknown-in-bulk-load](bug-unknown-in-bulk-load.md) | On saturated disks a leader logged more than it could commit in time, so writes got `UNKNOWN` although nothing had failed. |
| [unknown-on-shared-disks](bug-unknown-on-shared-disks.md) | This bug is open again: where several shards share a saturated disk, a few large writes can still get `UNKNOWN` or `UNAVAILABLE` although nothing has failed. |
| [unknown-planner](bug-unknown-planner.md) | A node that came back with an old map never got a new one if its links to the planner and to its `--join` peers were broken, so it now asks the map's other replicas too. |
| [unrecorded-trust](bug-unrecorded-trust.md) | A trusted replica spoke under its new incarnation before it had recorded it, so after a crash it took that number for another copy's, and its messages now wait for the record. |
| [unsent-withdrawal](bug-unsent-withdrawal.md) | A trade for a shard that was already lost blocked its keys on a healthy shard, if its coordinator paused past the deadline. |
| [unusable-witness](bug-unusable-witness.md) | If the only node with writes that a trusted disk lacked returned with unusable files, they were deleted from the quarantine, so files are now compared with the forks first, and are set aside unless that clears them. |
| [unweighed-requests](bug-unweighed-requests.md) | A coordinator counted only the bytes that a request would write, and now counts its guards, the members that it looks up and its memo too. |
| [users-after-two-trusts](bug-users-after-two-trusts.md) | A lost table of users was taken only if it was lost at the last fork, so a leap of the edition now counts as no change to the users. |
| [waiting-blocks](bug-waiting-blocks.md) | A block was charged only until its `EXEC`, and is now charged for what its session holds until the reply. |
| [waiting-edits](bug-waiting-edits.md) | A large `ACL` or `TALLYPORT` command was not charged while it waited, and now takes its turn like any other large command. |
| [watch-disarmed](bug-watch-disarmed.md) | A Python pipeline changed a connection's callbacks after it had given the connection back, so another thread's block could commit without its watch. |
| [watch-left-behind](bug-watch-left-behind.md) | The Rust client's `call` took `WATCH`, and a later read could move to another connection, where the block then committed without its watch. |
| [watch-lost-in-read](bug-watch-lost-in-read.md) | After a read that timed out or could not be decoded, the Python client sent a watched block on a new connection, where it committed without its watch. |
| [watch-lost-unseen](bug-watch-lost-unseen.md) | The Python client still committed a block without its watch after a caught `WatchError` or a `close()`, and could run twice a block whose `EXEC` was sent by hand. |
| [watched-block-twice](bug-watched-block-twice.md) | The Python client reported the lost reply to a watched block as a conflict, so a block that had committed was run again. |
| [witness-in-later-change](bug-witness-in-later-change.md) | A witness that gave up its rows for a snapshot of a joint change stopped counting, so an old disk could elect an old log, and a witness now counts in the middle of a later change too. |
| [witness-without-rows](bug-witness-without-rows.md) | A follower that began a snapshot before it had replayed a change of voters went on naming the old ones, so an old disk could elect an old log, and it now takes the snapshot's membership at once. |
| [wound-thrashing](bug-wound-thrashing.md) | Transactions on several hot keys aborted each other with no deadlock, so after a stall the cluster served fewer than it was offered and never recovered. |
| [write-after-moved](bug-write-after-moved.md) | A connection that had been answered `MOVED` had its next write refused with `OVERLOADED`, although nothing was wrong with the cluster. |
