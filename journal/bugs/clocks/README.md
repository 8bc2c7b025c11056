# Bugs in wrong clocks, expiry and dates

| bug | |
|---|---|
| [anchor-tells-time-out-of-order](anchor-tells-time-out-of-order.md) | An anchor now tells a block the time only if the block sets no lifetime, and shares no member or field across shards. |
| [archive-clock](archive-clock.md) | An order may now name only a timestamp that some shard has reached, and a node drops any message whose timestamps are absurd. |
| [certificate-not-yet-valid](certificate-not-yet-valid.md) | A node whose wall clock was more than a day before its certificate was made refused its peers, and would not restart. |
| [clock-answer-on-its-way](clock-answer-on-its-way.md) | A shard's only voter took a reading from the start of its suspension for one from after it, and it now counts only the answers to later questions. |
| [clock-backup-period](clock-backup-period.md) | The time from which a backup can be restored was fixed at its first checkpoint, and came from the slowest leader. |
| [clock-behind-and-slow](clock-behind-and-slow.md) | A node with a wrong wall clock that had just lost its witnesses could start a lifetime, or date a commit, up to a fifth of a second early. |
| [clock-counter-leap](clock-counter-leap.md) | A node believed its own wall clock if that had kept time with its monotonic clock, although one counter drives them both. |
| [clock-cut-until](clock-cut-until.md) | A restore believed dates that were up to half a second late, which one fast clock could give although all three nodes ran. |
| [clock-dispute-since](clock-dispute-since.md) | The start of history kept the date of a fast clock, and a leader now brings it back as soon as clocks agree. |
| [clock-erases-history](clock-erases-history.md) | A page that was dated far ahead counted as old once the hybrid clock had leapt, and is now kept for a whole period from when that is noticed. |
| [clock-expiry](clock-expiry.md) | A fast leader expired keys early and a slow node gave them too short a life, and both now go by a majority of clocks. |
| [clock-history-period](clock-history-period.md) | Setting history's period moved its cutoff by the leader's own clock, and now moves it by the time that a majority of clocks have reached. |
| [clock-leap-cut-until](clock-leap-cut-until.md) | A leap of a leader's clocks during a cut could hide its commits from a restore, which now refuses such a time because every doubtful date has a lower bound. |
| [clock-leap-until](clock-leap-until.md) | A restore believed the late dates that a leader gave after both of its clocks had leapt, and now believes only a date that another clock has come near. |
| [clock-lone-dates](clock-lone-dates.md) | `--since` believed the dates of commits that only one clock vouched for, so it could leave some out or take in old ones, and it now goes by the moment at which clocks agreed again. |
| [clock-lone-memory](clock-lone-memory.md) | A node's memory of the time settled a dispute between two clocks, and now only a third clock does. |
| [clock-lone-sleep](clock-lone-sleep.md) | A shard's only voter that could read no other clock dated its commits from before its suspension, and those dates are no longer believed. |
| [clock-near-until](clock-near-until.md) | Two clocks that were up to two seconds apart counted as agreed, so a restore believed dates that were that much too late. |
| [clock-outage-until](clock-outage-until.md) | A participant dated its part of a commit by the hybrid clock, which stands still through an outage once a fast clock has put it ahead. |
| [clock-paused-witness](clock-paused-witness.md) | Two nodes whose memories of the time have differed now believe neither until clocks agree again, although one of them is paused or restarted. |
| [clock-redate-restart](clock-redate-restart.md) | The sweep of old history logged a position that the hybrid clock could fall below again, and a new leader now starts above that position. |
| [clock-restore-until](clock-restore-until.md) | `restore --until` stopped at a commit that a fast clock had dated, and now such dates are neither given nor believed. |
| [clock-retention](clock-retention.md) | Every use of wall time went by one node's clock, and now goes by a majority of several nodes' clocks. |
| [clock-since](clock-since.md) | History began at a date from one node's clock, which never fell, and now begins at the agreed time. |
| [clock-since-gap](clock-since-gap.md) | The search for `--since` was sent past rightly dated commits by pages that a slow clock had dated, and no page is now dated earlier than it was written. |
| [clock-sleep-unseen](clock-sleep-unseen.md) | The hybrid clock did not always show a leader that it had slept, so each message now carries its sender's wall clock. |
| [clock-sleeping-participant](clock-sleeping-participant.md) | A participant that was suspended between a commit's Prepare and its Resolve dated its part too late, by as long as it had slept. |
| [clock-slow-answer-until](clock-slow-answer-until.md) | A restore believed a date that was 399 ms late, because one slow answer seemed to confirm a fast clock which a prompt answer contradicted. |
| [clock-slow-outlives](clock-slow-outlives.md) | While only two clocks ran and differed, a key was served until the earlier said that its time had come, and it is now refused once either does. |
| [clock-small-error-until](clock-small-error-until.md) | A clock that is wrong by less than a reading can show misdates commits by that much, so a restore's time is defined as the feed's, and a cursor may be given in its place. |
| [clock-small-leap](clock-small-leap.md) | A node deleted by readings of other clocks that its own counter had carried forward, and now deletes only by what those clocks have shown. |
| [clock-spell-restart](clock-spell-restart.md) | A leader logged a position that the hybrid clock could fall below again, and its successor now starts above that position. |
| [clock-step-until](clock-step-until.md) | A restore believed dates that were up to half a second late, from a leader whose wall clock had just stepped ahead. |
| [clock-stopped-expiry](clock-stopped-expiry.md) | A write that sets an expiry now waits until another node has confirmed the time, and is refused if its lifetime counts from too early. |
| [clock-stopped-read](clock-stopped-read.md) | A leader whose clocks had all been stopped went by the old time, and it now hears from another node before it judges a lifetime or dates a commit. |
| [clock-stopped-write](clock-stopped-write.md) | A leader whose clocks had all been stopped wrote to a key whose time had passed, and then deleted the write with it. |
| [clock-votes-twice](clock-votes-twice.md) | A machine with a wrong clock that came back with an empty disk within two seconds could outvote another node's clock, which then took a time a year ahead to have come. |
| [effect-before-cause](effect-before-cause.md) | A new leader now waits for its clock to reach its predecessor's read-timestamp bound, where it used to leap there. |
| [expire-zero-deletes-later-string](expire-zero-deletes-later-string.md) | The leader compared times only on fields and members, and a deleted string has none. |
| [expiry-after-outage](expiry-after-outage.md) | Just after an outage a leader still went by the time at which it began, so it wrote to keys that it deleted a moment later. |
| [finalized-forgets-machines](finalized-forgets-machines.md) | **Fixed.** At its first start after the upgrade, a cluster of version 1 took containers that share a fast clock for several clocks, and deleted keys early. |
| [guard-judges-expired-key](guard-judges-expired-key.md) | While an intent held up a key's expiry, a guard on that key could abort a transaction for good, and the transaction is now refused or waits instead. |
| [last-timestamp](last-timestamp.md) | A pin from a client is now refused unless some shard has reached its timestamp. |
| [lease-ends-before-its-time](lease-ends-before-its-time.md) | A leader gave a script a later `TIME`, but counted its lifetimes from when the request came. |
| [lifetime-counts-from-before-its-command](lifetime-counts-from-before-its-command.md) | Workers in long turns told other nodes a time from before they were asked, and so outvoted a right clock. |
| [long-script-refuses-timed-block](long-script-refuses-timed-block.md) | One long script got a block of 30 short ones that called `TIME` refused. |
| [one-clock-two-nodes](one-clock-two-nodes.md) | Clocks were told apart by their nodes' addresses, so two nodes on one machine could be a majority, and each machine now has one vote. |
| [one-zone-outvotes](one-zone-outvotes.md) | Containers that started while the other machines were down took their cluster for one on a laptop, and the shard map now tells them otherwise. |
| [overtaken-expiry](overtaken-expiry.md) | While a stuck intent held an overdue key, a write that could share the key was acknowledged, and it vanished when the key was at last deleted. |
| [restarted-containers-outvote](restarted-containers-outvote.md) | The first fix for shared clocks needed an answer from another kernel, and the shard map now stands in for that, as the cluster's zones did at first. |
| [same-machine-majority-refuses-lifetimes](same-machine-majority-refuses-lifetimes.md) | This bug is open, and is the cost of one vote for each machine: while only one machine of several runs, nothing confirms its clock. |
| [script-reads-past-at-later-time](script-reads-past-at-later-time.md) | A script that wrote nothing was given a new `TIME`, but kept the snapshot of its first run. |
| [script-time-runs-back](script-time-runs-back.md) | `TIME` in a script or a block was taken as the request came, and nothing ordered commits by it. |
| [spinning-expiry](spinning-expiry.md) | A worker could spin while a snapshot was beginning, if an overdue key's lock had a full queue. |
| [gap-dated-early](gap-dated-early.md) | Drift between two clocks could leave a subscriber connected although it had missed a message, and a gap's age now has a margin. |
| [deletion-called-off](deletion-called-off.md) | A snapshot could include an overdue key, if the time became doubtful while that key was being loaded. |
| [time-refused-within-half-second](time-refused-within-half-second.md) | This bug is open: while only two clocks answer, `TIME` is sometimes refused although they are a little under half a second apart. |
| [time-runs-back-after-expire-zero](time-runs-back-after-expire-zero.md) | A script that deleted a sorted set with `EXPIRE key 0`, and stored its time there, replaced a later one. |
| [time-runs-back-after-range-removal](time-runs-back-after-range-removal.md) | A script that removed members without naming them, and added its own, replaced a later time with an earlier one. |
| [time-runs-back-after-removal](time-runs-back-after-removal.md) | A removal and an add were each unordered, and together they replaced a later time with an earlier one. |
| [time-runs-back-after-take](time-runs-back-after-take.md) | A field that was missing, was written, and was missing again passed for unchanged. |
| [time-runs-back-beside-slow-clock](time-runs-back-beside-slow-clock.md) | Two nodes told the earlier of their clocks, although that was the wrong one. |
| [time-runs-back-in-txn](time-runs-back-in-txn.md) | Two scripts of one `TXN` were told two times, and the second could be the earlier. |
| [time-runs-back-in-txn-clause](time-runs-back-in-txn-clause.md) | A script at its leader was not ordered with a field that a clause of its `TXN` wrote on another shard. |
| [time-runs-back-on-delegated-counter](time-runs-back-on-delegated-counter.md) | Two transactions could get serial numbers in one order, and times in the other. |
| [time-runs-back-on-clause-key](time-runs-back-on-clause-key.md) | A script's time was not ordered with the commits on the other shards of its `TXN`. |
| [time-runs-back-under-gt](time-runs-back-under-gt.md) | A score that falls with the time was raised by a script that had an earlier time. |
| [time-runs-back-under-id](time-runs-back-under-id.md) | A leader could tell a script a time up to a millisecond before that of the script before it. |
| [time-runs-back-under-lt](time-runs-back-under-lt.md) | A script that committed later lowered a stored time. |
| [time-runs-back-when-third-returns](time-runs-back-when-third-returns.md) | While one node was away, the other two told the time of a clock that was 1.5 seconds fast. |
| [timed-adds-take-turns](timed-adds-take-turns.md) | This bug is open: an add in a script that calls `TIME` in its session conflicts with other adds if the script also trims its key, or claims its field. |
| [timed-batch-is-refused](timed-batch-is-refused.md) | Each short run in a session was paced for the work of all the scripts before it in its block. |
| [timed-block-collapses](timed-block-collapses.md) | A block that wrote and called `TIME` started again whenever one of its keys was written meanwhile. |
| [timed-bucket-never-commits](timed-bucket-never-commits.md) | A lone script on an idle cluster ran again for two seconds, and got `OVERLOADED`. |
| [timed-high-water-marks-conflict](timed-high-water-marks-conflict.md) | `ZADD GT` of the time on a shared member fell to a tenth of its rate. |
| [timed-profiles-conflict](timed-profiles-conflict.md) | A field of over 4 KiB was checked by the version of its whole key, so players of one hash conflicted. |
| [timed-script-leaves-its-leader](timed-script-leaves-its-leader.md) | A one-key script that called `TIME` ran in its session if its ID or an add was on another shard. |
| [timed-scripts-conflict](timed-scripts-conflict.md) | Once a script across shards had called `TIME`, its blind writes conflicted on their whole keys. |
| [new-cluster-forgets-machines](new-cluster-forgets-machines.md) | Containers that were stopped within ten seconds of `init` forgot the other machines, and their one fast clock deleted keys. |
| [nameless-clock-votes](nameless-clock-votes.md) | A container that had just rebooted or joined named no kernel, and was taken for another machine. |
| [slow-newcomer-ends-since](slow-newcomer-ends-since.md) | A lone node dropped the answers of a newcomer that named no kernel yet, and so could not date its commits. |
| [suspended-containers-confirm](suspended-containers-confirm.md) | After a suspension, containers on one machine confirmed each other's stale time. |
| [nameless-newcomers-outvote](nameless-newcomers-outvote.md) | Two containers that joined a lone node each had a vote until they named their kernel. |
| [finalize-doubts-right-clocks](finalize-doubts-right-clocks.md) | Every node now names its kernel from its start, so this bug is gone. |
| [read-sees-expired-key](read-sees-expired-key.md) | While an intent held up a key's expiry, reads still found that key, and they now wait for the intent. |
| [expiry-seen-early](expiry-seen-early.md) | A read found a key expired, but missed writes that were made while that key was there. |
| [small-errors](small-errors.md) | This bug is open: an error that is within the allowance for reading another clock misdates commits, and shortens or lengthens lifetimes. |
| [time-runs-back-across-shards](time-runs-back-across-shards.md) | A blind write of a field was not ordered by its time, and nothing ordered the times of two nodes' clocks. |
| [timed-slot-never-commits](timed-slot-never-commits.md) | Each try expected its field to be new, found that it was not, and then took a new time and so another field. |
| [timed-trims-conflict](timed-trims-conflict.md) | The removal of a range had its whole key checked, even if it removed nothing. |
| [ttl-exceeds-lifetime](ttl-exceeds-lifetime.md) | This bug is open: beside a script, `TTL` counts from an earlier time than the script's lifetime does. |
| [twin-outlives-settlement](twin-outlives-settlement.md) | This bug is open: a bid that locked its key just before the time can commit after a settlement that found the key's twin gone. |
| [two-wrong-clocks-part-expiries](two-wrong-clocks-part-expiries.md) | This bug is open: where leaders differ by over ten seconds about the time, a read can find one key gone and another of the same expiry time present. |
| [wrong-clocks-stop-pins](wrong-clocks-stop-pins.md) | This bug is open: no snapshot or backup can begin while leaders differ by over ten seconds about a key's expiry. |
