# The seeds that failed in a campaign on the finished code

Commit `3175a147` ran 23,250 ordinary seeds (11000000 to 11011499, and 12000000 to 12011749), of which four failed, and the same disasters, of which one failed.

None of these seeds lost data or gave a wrong answer. The product was not changed for them, so all but the last still fail. Neither of the first two holds a replica for a rebuild.

| seed | what broke | the cause |
|---|---|---|
| 11002625 | The cluster did not recover. | The shard map's group was replacing a voter when another lost its disk, and a power cut followed. The demoted voter had the best log, and knew that it was a learner. The other two still needed its vote, which their logs could not get. So `trust-disk` found no trusted majority, and named `recover`, which the simulator's operator does not run. |
| disaster 11002979 | `recover` was refused. | Two of five nodes were lost while a third one's replicas did not yet vote. `recover` read them then, and planned to rebuild four shards, which elected leaders within 0.4 seconds. It noticed only at its last poll, 28 seconds later, changed nothing, and asked to be run again. |
| 11003216, 12005219 | A batch got `UNKNOWN` with no fault. | Each was sent under 0.1 seconds before a cut, and was answered after two. That is the pattern of [a bug that has since been fixed](../transactions/applied-by-unknown-child.md). Their messages were not traced. |
| 12010126 | The check could not explain an `SMOVE` that answered 0. | The check asks too much. Both keys had been given one expiry time. The command read only its source, 18 ms after that time, and found it gone, so 0 is right whatever the destination held. `right_reply` required all of a statement's keys to have expired together, even one that was not read. |

[The first](../old-disks/demoted-voter-has-the-end.md) and [the second](../recovery/recover-plans-for-serving-shard.md) have been fixed.

## The check of a key that was not read

A second reading of the replay confirmed that the product was right. Calls 3534 and 3580 happened to give the two keys the same time, 31.970 seconds. Call 3596 was sent at 31.988, named only the source, and made its shard log the expiry before it answered. Nothing had yet made the destination's expiry commit.

| option | verdict |
|---|---|
| Require only the keys that were read to expire together | Argued. The model would then keep the unread twin, and accept a reply that counts it although the other has gone. |
| **Take an unread twin to have gone too** | Chosen. A key that any of the statement's calls read is judged as before, and the reply must be right for the state after the whole expiry. |

The seed now passes, with the same product and the same messages. `a_command_may_not_see_half_of_an_expiry_but_need_not_read_the_other_half` shows that half an expiry is still caught, both in what was read and in the reply.

A later seed met the same mistake in an `SMOVE` whose earlier tries had named the destination, and had been outdated. Only the keys of the last try now count as read, and that test has such a try.

## The campaign on `b0d99276`

It ran 20,000 ordinary seeds (13000000 to 13009999, and 14000000 to 14009999), of which four failed, and the same disasters, of which two failed.

Judged from their traces, no failure came from the changes since `9d6712ad`. One seed found a false line in the listing of `recover`, and another a split's lost keys. Both are fixed. The others still fail, and no check was changed.

| seed | what broke | the cause |
|---|---|---|
| disaster 13000122 | A write was listed as applied, and was absent. | A split had given its key to a child whose only survivor lacked the end of the copy. That is [fixed](../recovery/recover-vouches-for-child.md), and the seed passes. |
| disaster 13002390 | The cluster did not recover. | `recover` revived a cut that the child no longer accepts. That case is [fixed](../recovery/revived-cut.md), and the seed passes. |
| 13002007 | An `HGET` was answered after 3.016 seconds. | It waited 1.5 seconds behind a read that succeeded, and so was given 1.1 seconds at the head. It was sent three times to a leader behind a delayed link, and the last send was awaited for 0.4 seconds past that deadline. `OVERLOADED` came 1.51 seconds after the reply before it. The guarantee allows "soon after" that reply, which the check does not, but the reference says about a second. Each node had one worker, so no connection moved, and a read makes no pause after `Busy`. |
| 14004122, 14005785 | A clock leapt with no fault. | A node was called slow for its disk, and gave up its leaderships. A slow node does so at once by design, without waiting to lower its bound on reads. These seeds run that bound 60 and 5 seconds ahead, so the successor leapt to it, as in [an open bug](../cluster/transfer-keeps-its-bound.md). A real node's bound runs no further ahead than its successor waits. |
| 14005148 | The cluster did not recover. | It is the bug of 11002625, in a shard. One voter's disk was emptied during a move, and the demoted voter, which alone had logged the end of the change, then lost power. |

## The campaign on `11d591bc`

It ran 20,000 ordinary seeds (16000000 to 16019999), of which three failed, and the same disasters, of which two failed.

No check was changed. Two of the ordinary seeds still fail, and cost only a needless `UNKNOWN`. **Seed 16019833 found a bug that can delete keys before their time.** It is what the fix for [a clock that voted twice](../clocks/clock-votes-twice.md) left open, since that fix tells clocks apart by peer address.

The check ended that seed before the node could act on the wrong time, so the effect was tried in a scenario that was not committed. Among three nodes, one showed a time a year ahead and stopped, and then a second showed that time, as it would on the first one's machine. No node was really moved. The third led the shard of a key that had a day to live. The key was lost if the gap was 0.1 or 1 second, and kept if it was 2.5 seconds. By the code, keys without a lifetime are safe, and outcomes and history are collected at no more than twice the usual pace meanwhile.

A node now forgets the reading of one that has left or is lost, and `the_clock_of_a_node_that_has_left_has_no_vote` fails without that. The case in which the first node has only stopped is open, and `the_clock_of_a_node_that_has_just_stopped_has_no_vote` is expected to fail. Counting two readings only once each node has answered after the other might mend it, and was not tried. By the code, two nodes that run side by side on one machine also give its clock two votes.

| seed | what broke | the cause |
|---|---|---|
| 16019833 | A node took a time a year ahead to have come. | **Traced:** m0's clock was a year fast when m2 read it at 15.274. That node was decommissioned, and exited at 15.524, but stayed in the map as `Left`. A copy of m1 started on m0 with m1's address, and m0's clock again went a year ahead. m2 read it at 16.681, and went by the very time that it had read at 15.274. **Inferred from the code:** the copy's reading replaced the real m1's, and did not displace the departed node's, whose address differed and which counts for two seconds. So one machine had two votes of three. |
| 16007801 | A write with an ID got `UNKNOWN` with no fault. | **Traced:** it spent 1.8 seconds on attempts at hot keys, and shard 4 logged its commit at 4.438. That shard then committed nothing for 1.5 seconds. One follower was over 700 entries behind, and the other needed entries that had to be read from the leader's disk. The leader first read back some 200 entries for its own engine, 500 bytes at a time. `UNKNOWN` came at 5.278 and the commit at 6.045, and a later question by ID got the right outcome. **Inferred from the code:** `Applier::next_page` puts a replica's own need first, even before a follower that the majority needs. This seed shrinks the log's tail to 1,000 bytes and that page to 500, both from 2 MiB. The stall has not been shown at real sizes. |
| 16014951 | A change of history's period got `UNKNOWN` with no fault. | **Traced:** it began again after a split. The new shard 10 then sent its followers no entries from 6.199 to 6.990, and its leader did not ask its disk for them until 6.982. Other groups on that worker read their logs back about 150 times meanwhile, two at once for three quarters of the time. Every shard confirmed the change, but the last did so at the deadline, which is 1.5 seconds in this seed, with one round still to go. **Inferred from the code:** each such read is charged 1 MiB, so two spend this seed's budget of 2 MiB. A replica reads nothing while the budget is spent, and replicas do not take turns. This seed keeps no tail of the log in memory. The stall has not been shown at real sizes. |
| disaster 16016000 | A write was listed as applied, and was absent. | A first recovery had started a split's child empty, and the second doubted only children that it was rebuilding itself. That is [fixed](../recovery/recover-forgets-emptied-child.md), and the seed passes. |
| disaster 16014638 | `recover` gave no listing within a minute. | The child of a split that cannot finish is given up only after one leader has been asked for 20 to 30 seconds, and its leadership moved twice. That is [open](../recovery/recover-waits-for-child.md), and loses nothing. |
