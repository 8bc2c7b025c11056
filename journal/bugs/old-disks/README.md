# Bugs in restarts, and old or copied disks

| bug | |
|---|---|
| [accepted-before-first-use](accepted-before-first-use.md) | A snapshot that was older than the first use of `--accept-partial-transactions` had no sign of that use, so a leftover flag turned its check off. |
| [accepted-claim](accepted-claim.md) | A rebooted replica with a slow link to a leader that was leaving claimed for as long as writes went on, since acceptances told that leader of each claim first, so they now pass on the number below a claim. |
| [accepted-for-ever](accepted-for-ever.md) | `accept-partial-transactions` turned the check off at every start, so a line left in a file let half a trade through long afterwards. |
| [admission-lost-in-recovery](admission-lost-in-recovery.md) | A recovery could begin from a copy of the map that lacked a new node, which then stopped with `OldDisk`, so such a node now asks to join again if it has no replica. |
| [advice-after-restart](advice-after-restart.md) | After a restart, `status` could name a disk that was proved old as the one to trust, so each replica now reports that it was rolled back, and such a disk is named last and is called old. |
| [announced-claim](announced-claim.md) | A third replica announced the claims of two rebooted ones faster than their slow link carried them, so each refused the other's for ever, and a claim is now announced only once its number is in use. |
| [bystander-ignores-acceptance](bystander-ignores-acceptance.md) | This bug is open, and the last release does not have it. |
| [claim-spends-evidence](claim-spends-evidence.md) | A restarted replica gave up its seal or evidence for a claim that a hanging disk never granted, and now keeps them unless the claim is refused. |
| [clone-among-five](clone-among-five.md) | Among five voters, a clone took part on the word of three, and the fourth could still lead with the original and one of those three, so now every other voter must grant a claim. |
| [clone-beside-promotion](clone-beside-promotion.md) | A voter that a clone had not asked could count the original during a change of members, and commits were lost, so votes now carry the incarnations, and a replica that learns of one gives up what it had counted. |
| [cloned-machine-id](cloned-machine-id.md) | Cloned machines share `/etc/machine-id`, so their leftovers could serve an old state; a machine's network card and firmware UUID now count too. |
| [commit-between-grants](commit-between-grants.md) | An original could help to commit an entry between the two grants of its clone's claim, and neither answer named that entry if the leader then crashed, so a replica now claims twice and goes by the second answers. |
| [crossed-sole-voters](crossed-sole-voters.md) | After a power cut in a growing cluster, the simulator's operator left two sole voters waiting for good, and `status` blamed a missing replica although none was missing. |
| [damaged-witness](damaged-witness.md) | A replica that had stopped as damaged was deleted with the commits that a fork had left out, and those are now set aside, and the replica is kept as diverged. |
| [demoted-voter-has-the-end](demoted-voter-has-the-end.md) | `trust-disk` found no majority if only a demoted voter had the end of the log, and it now counts the support for any survivor's log. |
| [demoted-witness](demoted-witness.md) | A witness that was demoted stopped counting although its successor had not answered as a voter, so an old disk could elect an old log, and a witness now counts for any disk that has missed its change of voters. |
| [fenced-newcomer](fenced-newcomer.md) | A node that the map had admitted, but that had yet to receive it, ignored the news that it was fenced or lost, so it now heeds that without a map. |
| [forgotten-fork](forgotten-fork.md) | A group forgot all but its last 32 forks, so a witness that stayed away for longer kept nothing, and the oldest fork that is remembered now stands for the earlier ones too. |
| [fork-from-older-copy](fork-from-older-copy.md) | Forks were ordered by their places in the log, so a lost map that knew of an earlier `trust-disk` could still delete writes that were acknowledged after a later one, and they are now ordered by term. |
| [full-relay-forgets](full-relay-forgets.md) | `HEARD` was truncated before each write, so another program could take its block, and it is now overwritten in place. |
| [full-relay-needs-first-file](full-relay-needs-first-file.md) | `HEARD` and `HEARD.copy` were made only when they were first needed, and their blocks are now taken ahead of need. |
| [heard-writes](heard-writes.md) | Only nodes that had rebooted compared their counts of writes, so a node now takes any count of its own that it lacks as proof that it was rolled back. |
| [idle-snapshots-called-old](idle-snapshots-called-old.md) | Storing heard counts was a write of the log, which made an idle node's snapshot look old, so they now go to a file of their own. |
| [killed-start-accepts](killed-start-accepts.md) | A start that was killed early made the next one take a leftover `--accept-partial-transactions` for a new one, so the change that caused this was undone. |
| [refuser-remembers-wrong-volumes](refuser-remembers-wrong-volumes.md) | This bug is open: a node that refuses old volumes stores their new counts, so every shard waits for `trust-disk` once the right volumes are attached. |
| [relay-starts-late](relay-starts-late.md) | Rebooted nodes waited only for a majority of each group, so two old disks could serve before another node told of their loss, and they now wait briefly for every member. |
| [relay-without-replicas](relay-without-replicas.md) | A node that had no replica never stored the counts that it had heard, and now keeps them in a file. |
| [killed-pair-spends-evidence](killed-pair-spends-evidence.md) | Processes that were killed a second after each start, while the shard map was down, later waited for an operator. |
| [lost-voter-blocks-its-removal](lost-voter-blocks-its-removal.md) | A group that shrank from five voters to three never removed a lost voter whose successor was on the same node, so such a voter now goes alone if the target has no live majority. |
| [lost-write-still-witness](lost-write-still-witness.md) | Two old disks of three served beside a node that had heard of their later writes, so a disk that has lost a write is now no witness until its own silence ends. |
| [map-replica-never-rejoins](map-replica-never-rejoins.md) | A rebooted voter of the map could leave out a dead one only while the group had no leader, and now may at any time, though a moved one still waits. |
| [healed-disk-called-old](healed-disk-called-old.md) | A write that was lost long ago counted against any disk that restarted while it waited, so the disk now keeps the count at which each replica was last current. |
| [accepted-copies-stay-down](accepted-copies-stay-down.md) | `--accept-partial-transactions` counted only on nodes that had held back, and now also excuses the lost writes of replicas that the last start left waiting. |
| [joint-change-ends-unaware](joint-change-ends-unaware.md) | A voter that had witnessed no claim could end a joint change without recording the clone's number, and then elect an old log with the original, so the numbers now go with all news of a commit, and are recorded first. |
| [killed-and-rebooted](killed-and-rebooted.md) | After `trust-disk` on an old copy whose machine had rebooted, the last commits were overwritten with no `DIVERGED`, so a copy of the files now counts as a disk that may be old, and after a rollback in place the witness sets those writes aside. |
| [killed-at-once](killed-at-once.md) | A replica that had not heard of its last commits let them be overwritten after `trust-disk`, so it now keeps its last entries and says `DIVERGED` if the trusted disk was known to be old. |
| [killed-witness](killed-witness.md) | A replica that was killed forgot how much was committed and so could not say `DIVERGED`, and it now saves its commit index with every write, and once more when its log falls quiet. |
| [known-rollbacks](known-rollbacks.md) | Two nodes logged that they had been rolled back and then voted on each other's word, so a replica that knows this is now no witness, and believes only disks that are known to be current. |
| [lagging-witness](lagging-witness.md) | A witness that had missed a change of members hid a claim from a leaving leader, which committed an entry with a clone's original, so every acceptance now carries the incarnations. |
| [late-answer-lifts-hold](late-answer-lifts-hold.md) | An answer from before the hold passed for proof that the group had a leader, so a hold now begins a new round of questions. |
| [late-witness](late-witness.md) | A replica that was sent a snapshot, or had been replaced, never saw the entries that contradicted its own, so a group now remembers where it went on from a trusted disk and tells such replicas. |
| [leaps-outrun-time](leaps-outrun-time.md) | The map's version leapt further than the terms did, so a node with a lost map could be shut out for good, and the version now leaps to the fork's term. |
| [leftover-lowers-log](leftover-lowers-log.md) | An old disk must match the shortest log that each witness has reported, and that included reports from a disk that was known to be old, so now only answers that count are compared. |
| [moved-demands-unwritten](moved-demands-unwritten.md) | A replica that had just moved supported no log shorter than one that its leader had reported from memory and then lost in a power cut, so three sound replicas elected nobody, and a grant now names only what was written with it. |
| [new-shards-of-two-histories](new-shards-of-two-histories.md) | **Fixed,** unless the trusted disks are at cluster version 1. |
| [old-disk-after-replacement](old-disk-after-replacement.md) | Three nodes waited as four do if the old disk was from just after a replacement, so a replaced member no longer counts. |
| [old-disk-without-remedy](old-disk-without-remedy.md) | A node whose disk a shard found old before the shard map did was not told to put its latest disk back. |
| [old-disks-write-over-proof](old-disks-write-over-proof.md) | Two old disks that had been refused caught up in another group, and a power cut then erased the proof against them, so a disk now stores the lost count of which it is told. |
| [old-machines-in-turn](old-machines-in-turn.md) | A disk that was told that it had been superseded only asked again, as after a reboot, so two such disks and a node that was behind lost acknowledged writes, and such a disk now counts as known to be old. |
| [old-machines-return](old-machines-return.md) | Two nodes that moved together vouched for each other and left behind a majority that knew nothing of it, so a replica that has moved is now no witness, and believes only disks that are known to be current. |
| [old-machines-same-address](old-machines-same-address.md) | Only a new address counted as a move, so a copy of the files or another machine ID now does too, and the bug stays open only for clones that differ in nothing which a node can see. |
| [one-old-disk-of-four](one-old-disk-of-four.md) | This bug is open, and is the cost of heeding lost writes: from four nodes up, such shards wait for an operator. |
| [original-never-told](original-never-told.md) | The planner's verdict on an old copy was addressed by the node's ID, which could lead to the moved node instead, so it now goes to the copy's own address as well. |
| [original-of-planner](original-of-planner.md) | An old copy never sends a report to its own ID, so a planner with that ID never heard of it, and the other nodes now forward its reports. |
| [originals-return](originals-return.md) | Two nodes that had moved to new directories missed acknowledged keys when they were started on the old ones, so a directory that runs as a node now marks that node's other directories on the machine as rolled back. |
| [outrun-claim](outrun-claim.md) | Each of two rebooted replicas heard of the other's claim from the third before the claim arrived, and refused it as taken, so their shard never served, and the news now says whose claim it was. |
| [own-disk-after-split](own-disk-after-split.md) | A node's own disk, put back after an older copy was trusted, ignored the cluster's map and never said that it had diverged. |
| [own-disks-called-old](own-disks-called-old.md) | This bug is open: among four or more nodes, an old disk writes in its other groups, so the node's own disk lacks those writes when it is put back, and its shard waits for `trust-disk`. |
| [paused-original](paused-original.md) | An original that was only paused wrote over the file that said it was rolled back, so its copy now replaces that file with a new one. |
| [planned-reboot](planned-reboot.md) | A planned reboot beside a dead node serves on a seal, from five nodes up or after SIGUSR1, and the bug stays open only for a bare SIGTERM in a smaller cluster. |
| [power-cut-bad-disk](power-cut-bad-disk.md) | This bug is open: the two sound nodes wait for `trust-disk`, because they cannot be told from a pair in which one disk is old. |
| [power-cut-costs-two-map-disks](power-cut-costs-two-map-disks.md) | This bug is open: if two of the shard map's five voters stay down after a power cut, even shards that have all of their disks wait. |
| [power-cut-new-address](power-cut-new-address.md) | This bug is open, and is the price of a worse one's fix: if every node reboots and one comes back at a new peer address, its shards wait for `trust-disk`. |
| [power-cut-new-fingerprint](power-cut-new-fingerprint.md) | This bug is open, and is the price of a worse one's fix: if machines draw a new ID at each boot, or their file system numbers its inodes anew at each mount and has no times of birth, every reboot counts as a move. |
| [preferred-leftover](preferred-leftover.md) | A rebooted disk that a peer told of its later incarnation kept the trust that the flag had given it at its start, and lost acknowledged writes, so that news now withdraws the trust. |
| [preferred-old-disk](preferred-old-disk.md) | With `--prefer-availability`, a node that had found its disk rolled back voted after half a second, so the flag no longer covers a disk that is known to be old. |
| [proved-old-witness](proved-old-witness.md) | A node that a leader had proved old answered as if it had merely rebooted, so a second old disk took part on its word; the proof now counts as a known rollback. |
| [reboot-beside-two-dead](reboot-beside-two-dead.md) | A voter of the map could use neither its seal nor a ticket, so it now gets a ticket for the map's own replica when its machine shuts down. |
| [relay-forgets-in-power-cut](relay-forgets-in-power-cut.md) | Two old disks served after a power cut, although a fourth node had heard of their later writes, so an idle node now stores what it hears. |
| [restart-hides-witness](restart-hides-witness.md) | An old disk that restarted without rows took a snapshot's voters for those of its log and could elect an old log, so such a replica now counts every witness that names voters. |
| [restart-without-map](restart-without-map.md) | This bug is open, after an attempt that was undone: from five nodes up, two replicas that restart together cannot use their evidence until the map has a majority. |
| [restored-beside](restored-beside.md) | Two nodes that were started on old copies in other directories vouched for each other although neither machine had rebooted, so a machine now compares a disk with every mark that it has for that node. |
| [second-leap](second-leap.md) | Leaps of terms could put two trusted histories in the wrong order, so there are no leaps any more, and histories have names and never merge. |
| [set-aside-damages-log](set-aside-damages-log.md) | A turn that only set entries aside made a write that the next start took for damage, so a replaced node that had said `DIVERGED` lost its files when it was started again. |
| [set-aside-fails](set-aside-fails.md) | A node that had been replaced did not ask whether its last writes had been set aside before it gave up its files, and it now stops and keeps them if that failed. |
| [set-aside-lacks-new-shard](set-aside-lacks-new-shard.md) | Files that were set aside listed only the shards that had cuts, and a shard that the trusted map never had has none. |
| [snapshot-hides-witness](snapshot-hides-witness.md) | An old disk that had taken a snapshot's membership but not yet its rows stopped counting a demoted witness and could elect an old log, so it now compares witnesses with the voters that its own log has reached. |
| [sole-heir-crashes](sole-heir-crashes.md) | A learner could become a shard's only voter before it had recorded its evidence, so that a crash left the shard waiting, and it must now be fit first. |
| [sole-voter-in-change](sole-voter-in-change.md) | An old disk of a voter that could commit alone was believed during a joint change, and lost commits, so it now waits as any only voter does. |
| [split-beside-restart](split-beside-restart.md) | A node that restarted just as a split began did not count its evidence for the new shard, which could then wait for an operator, and it now does. |
| [staggered-among-many](staggered-among-many.md) | The check of the disks took a count that it lacked for a write that was not lost, so more than 64 nodes served half a trade. |
| [staggered-by-earlier-releases](staggered-by-earlier-releases.md) | This bug is open: the files of earlier releases can lack the counts by which disks from different moments are found, and then serve parts of transactions. |
| [staggered-out-of-reach](staggered-out-of-reach.md) | This bug is open: a node cannot tell silent nodes with earlier snapshots from nodes that a power cut has destroyed, and in the second case it must serve. |
| [staggered-then-restarted](staggered-then-restarted.md) | A node kept its open question only in memory, so after a restart it never learnt that late nodes were from an earlier moment. |
| [staggered-volumes](staggered-volumes.md) | Volumes that were copied at different moments started as a healthy cluster with parts of transactions, so a copied cluster now starts by itself only if its disks show that they form one cut. |
| [stopped-relay-forgets](stopped-relay-forgets.md) | A node that stopped cleanly did not store the counts that it had just heard, and now does as its disk closes. |
| [trusted-after-move](trusted-after-move.md) | If a shard had moved in the history that its trusted disks lacked, that history could go on, and the trusted disks were then deleted as leftovers, so a replica whose fork its group never saw now stops as diverged. |
| [trusted-newcomer](trusted-newcomer.md) | With `--prefer-availability`, or after `trust-disk`, a new replica that had waited half a second to be added deposed its shard's leader, and requests got `UNKNOWN` with no fault. |
| [trusted-twice](trusted-twice.md) | One copy that was trusted twice could give two histories the same term, so each now has a random name, and a node from the other stops and keeps its files. |
| [two-majorities](two-majorities.md) | After `trust-disk` on old copies, the shard's present replicas could serve it again without the later writes, so the command now fences them first, and nodes that nobody can tell are another cluster. |
| [two-of-five-wait](two-of-five-wait.md) | Among five voters, one that had moved and one that had rebooted each waited for ever for a credible answer from the other, so beyond a leader's majority any grant now counts. |
| [two-old-disks-of-nine](two-old-disks-of-nine.md) | Two disks that went back to snapshots and rebooted vouched for each other in a cluster of any size, so from five nodes up a replica now waits until the shard map has recorded its node's run. |
| [two-voters-leftovers](two-voters-leftovers.md) | In a group of two voters, the leftovers of two moves vouched for each other, and so did each of two clones and the other's original, so a disk that is superseded or has moved now waits there. |
| [unaware-witness](unaware-witness.md) | A rebooted disk from an earlier incarnation was believed until it had asked its own questions, so a second old disk could take part on its word, and a request now tells the witness its latest incarnation. |
| [unrecorded-trust](unrecorded-trust.md) | A trusted replica spoke under its new incarnation before it had recorded it, so after a crash it took that number for another copy's, and its messages now wait for the record. |
| [unusable-witness](unusable-witness.md) | If the only node with writes that a trusted disk lacked returned with unusable files, they were deleted from the quarantine, so files are now compared with the forks first, and are set aside unless that clears them. |
| [withdrawn-word-returns](withdrawn-word-returns.md) | A word that had changed nothing outlasted its process, because some earlier word had fenced a node. |
| [witness-in-later-change](witness-in-later-change.md) | A witness that gave up its rows for a snapshot of a joint change stopped counting, so an old disk could elect an old log, and a witness now counts in the middle of a later change too. |
| [witness-without-rows](witness-without-rows.md) | A follower that began a snapshot before it had replayed a change of voters went on naming the old ones, so an old disk could elect an old log, and it now takes the snapshot's membership at once. |
| [forced-term-without-entry](forced-term-without-entry.md) | Survivors that learnt a rebuild's term could elect a log without its entry, and such a log is now refused. |
| [wait-ends-under-plan](wait-ends-under-plan.md) | **Fixed.** A replica that has been read for a rebuild records that on its disk, and helps to elect nobody until its group has a leader. |
| [word-forgotten-at-restart](word-forgotten-at-restart.md) | A node that restarted after `trust-disk` had read its logs waited for the command to be run again, so the word is now stored too. |
| [map-shrinks-onto-lost-voter](map-shrinks-onto-lost-voter.md) | The shard map's group could be left shrinking towards a lost voter and one that waited for it, and now keeps a leaving voter instead. |
| [ticket-holder-dies](ticket-holder-dies.md) | **Open.** Among fewer than five nodes, a node that shuts down keeps a ticket from just one peer. If that peer dies before the node is back, the node's replicas wait for it. |
