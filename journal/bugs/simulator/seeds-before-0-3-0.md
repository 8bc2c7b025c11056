# The seeds that failed before 0.3.0

Fresh seeds failed about twice in a thousand just before the release, and each has been traced. No ordinary seed gave a wrong answer or lost data. Three of 6,000 disasters failed, and one of those had a wrong listing.

| seed | what it said | whose fault | the cause |
|---|---|---|---|
| disaster 44004878 | `"{3}key-103" is listed as [Aborted], and present: true` | the system's | [`recover` applied a write that it had listed as not applied.](#a-write-that-is-listed-as-not-applied-and-then-is) |
| 42000672 | `m8 reaches m2 by 3 links, and not Some(2)` | the system's | [A relay had just given up a link.](#a-link-that-has-just-been-given-up) |
| 42001353 | `m4 reaches m2 by 2 links, and not Some(1)` | the check's | [It took the wrong machine for the sender.](#the-wrong-sender) |
| 42001440 | `m0 reaches m4 by 2 links, and not Some(1)` | the check's | The same. |
| 42001749 | `m4 reaches m1 by 2 links, and not Some(1)` | the check's | The same. |
| 442, 43000107, 43000715, 43001431, 43002129, 43002666, 43003103, 43003320, 43003388, 43003660, 43003795 | The same, of other machines. | the check's | The same. |
| 1671 | `m6 reaches m3 by 3 links, and not Some(2)` | the system's | [A mended link still looked late.](#a-mended-link-that-still-looks-late) |
| 1628 | `a write through m2 gets Some(Unknown)` | the check's | [The seed had shrunk `gc_delay` to 10 ms.](#a-shrunken-gc_delay) |
| 43001217 | `exchange 331 took 3.854783601s` | the system's, and open | [A refusal deep in a pipeline came late.](#a-late-refusal) |
| disasters 44001245 and 44002280 | `mSome(0) runs although it was lost` | the system's, and open | [A lost node made no contact with the survivor.](#a-lost-node-that-makes-no-contact) |
| 42000034 | `GroupId(4) has 1 intents` | the check's | [The intent was 7 ms old, and its coordinator was alive.](#an-intent-of-a-living-coordinator) |

## A link that has just been given up

After a change of members a node uses and reports its former links for 30 seconds. It then stopped using a link at the moment that it stopped reporting it. Until the news had spread, others still chose it as a relay for that link's sake, and it sent their frames round. In the seed, nodes had joined 30 seconds before the check, and the mended links had nothing to do with it.

A node now relays others' frames to the far end of such a link for one second more. `no_frame_goes_a_longer_way_while_former_links_are_given_up` grows a mesh of 45 into a grid of 54. Frames took up to 7 hops there, and now take 2. Its first draft passed without the fix, because it left the links idle, and they closed before their time.

**What is left.** Only the last hop is covered. A frame whose way had such a link in the middle can still take a longer one for that moment. It is not lost.

## The wrong sender

The check that no frame goes round a mended link took the sender to be on the machine where that node had last started. After a drill with a copy of a disk, that is the copy's machine, which by then runs another node. So the hops were compared with the distance from the wrong node. The check now finds the machine that runs the sender, and asks the same of it. With the transport as it was, all fourteen seeds pass the new check, and 42000672 still fails it.

## An intent of a living coordinator

The drill kills a coordinator, stops the clients, and five seconds later wanted no intent anywhere. But a surge had left a long pipeline on a living node with a slow core. Blocks that were sent at 24.9 s were still being run, one after another, at 37.1 s, and one of them had just prepared.

The check now looks at each open attempt. It fails at the same moment as before, unless the attempt's first Prepare was sent after the death. Such an attempt must be gone five seconds after that Prepare. With the patience for a coordinator made twenty times as long, the old and the new check fail the same 8 of seeds 0 to 79, at the same moments.

## A mended link that still looks late

The answer that ends an outage is timed with the outage, which raises the link's usual round trip. The link was then passed over as a relay, so only its probes, two a second, brought the average down. Three seconds after it had mended, frames still went a longer way round it.

For ten seconds after a link mends, no frame now takes a longer way for its sake if its latest round trip is prompt. `a_link_that_has_stalled_relays_again_once_it_answers_promptly` tests that. Forgetting the average would be simpler, but it also sets the timeouts and the choice between equal ways, and the change was kept narrow.

## A shrunken `gc_delay`

This is [seed 700007972](simulator-checks.md) again, in another drill. The anchor took 15 ms to load a key. Meanwhile it collected the record of an expiry that was 6 µs younger than the attempt, and so forgot the attempt. A write without an ID then rightly gets `UNKNOWN`. The default delay is 3 seconds.

The drill of broken links now makes the same allowance as the others, through the same function. Only if `gc_delay` is shrunken and the anchor has said that it forgot that very write, the write is sent again with an ID, and must then commit.

## A late refusal

This is [a known bug](../connections/late-refusal-behind-successes.md), met through overload and not through a silent shard. On cores ten times slower than real ones, a script reached the head of its pipeline 2.9 seconds after it was read, behind a success. One of its reads then waited 0.8 seconds, and its write got `OVERLOADED`, 0.95 seconds after the reply before it.

## A lost node that makes no contact

A node that starts sends `Started` once, to up to eight members, so that any of them can tell it that it was declared lost. In a grid of four, three lost nodes returned at the same moment. The survivor told two of them, which exited within 30 ms. None of the third's `Started` arrived anywhere. Why they were lost was not traced: its dials probably crossed with those of the other two, which were also its relays. By its old map it shared no group with the survivor, so nothing more reached that node in the 1.5 seconds that the check allows.

It refused all 30 writes that it was sent, and the promise is only that a lost node stops at its first contact. The remedy is to repeat `Started` until a member answers. That changes every restart, and so was left until after the release. The check is unchanged, and `simulate replay --disaster 44001245` fails it. In 44002280, too, the survivor of a grid told two of three lost nodes, and never got the third's `Started`.

## A write that is listed as not applied, and then is

This was a wrong answer, and it is fixed. It broke the promise that a write that is listed as not applied never is.

A transaction committed on shard 2, its anchor, while its participant, shard 0, was being split. Two of four nodes were then lost, and both shards were rebuilt. The anchor's survivor lacked the commit, and shard 0's survivor still had the intent open. But the new shard 3 had inherited shard 0's copy of the commit.

The audit found that copy, and the plan gave it back to the anchor, and not to shard 0. That shard had the transaction's ID, and `share_commits` [left the ID's shard out](../recovery/listing-applies-lost-part.md), since a copy has no receipt. `describe_attempt` calls an open intent committed only if some shard's finding says so, or the plan has a commit for that very shard. So it listed shard 0's two writes as not applied. After the rebuild, shard 0 pushed its intent, the anchor answered that it had committed, and the writes were made. An operator who followed the listing would make them twice.

**The fix.** If the plan gives an anchor its record back, the ID's shard now gets that commit too. It is the same commit, without a receipt, that its push would have fetched. Only listing the part as applied would not do, since the copy does not name shard 0 as unresolved, and the anchor might collect it before the push. In every other case the ID's shard is still left out.

`the_ids_shard_gets_a_commit_that_its_anchor_is_given_back` fails without the fix, and the mutant is `given_back_commit_is_shared`. The seed passes the unchanged check, and so do disasters 45000000 to 45000999. Those show only that nothing else broke, since the bug came once in 6,000.

**What is left.** The receipt is lost, as it was before, so [a resend of that ID](../recovery/resend-after-lost-id.md) is applied again. The transaction is still listed as in doubt, with its ID.

## The last runs

These ran on `7e26f421`, too late for any fix. **All that follows is open, but for the three disasters in the table.**

Another 14,000 disasters made 20,000 in all, and ten of them failed. Seven were the lost node that keeps running. The other three fail in the same way without the change to the listing above. They were traced later, and are fixed: [46002616](../recovery/handover-hides-intent.md), [46007378](../recovery/second-run-drops-commit.md) and [46013912](../recovery/new-voter-without-evidence.md).

| disaster | what it said | what was known then |
|---|---|---|
| 46002616 | `"{3}key-198" was acknowledged, and is gone unannounced` | A script over two shards committed 8 ms before three of five nodes were lost. Its anchor was rebuilt without the commit, and the other write was dropped and not listed. Running scripts at their anchors is new in this release, so it may be the cause. |
| 46007378 | `"{1}key-86" is listed as [Pending, MaybeSentBefore], and present: false` | The listing was wrong. |
| 46013912 | `Recovers` | A read still failed after 60 seconds. |

The scripts of `make defects` that `make test` leaves out also ran, beside those disasters. Ten of the 174 that depend on timing failed. Those ten then ran on quieter cores, on this build and on `b6749427`, to tell the load's effect from a regression.

- **`ping_storm` is a regression.** It failed both times, and `b6749427` passes. After a cut of 3 seconds, the idle nodes filled a link of 10 Mbit/s, and all 16 shards were unavailable 62 seconds later. The new transport is the likely cause.
- `redis_rs_pays_twice` ends with no verdict on both builds.
- The other eight failed only beside the disasters: `large_packets`, `lost_shard_starves_resends`, `waiting_split_refuses_trades`, `called_off_move`, `absent_members`, `huge_pipelines`, `redisson_cluster_loses_node` and `unwounded_joiner`. The last also failed on `b6749427`.
- Of the 67 open scripts, 59 failed as expected and three did not show their bugs. The five of [an intent that blocks a lost cut](../recovery/intent-blocks-lost-cut.md) now fail in their set-up. Their value of 200 bytes probably no longer decides the anchor.
