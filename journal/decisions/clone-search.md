# Searching for lost commits among clones

**Conclusion.** A random search on one Raft group now finds nine of the ten faults in claims that were put back for it, each within 36,000 stories. It once found nothing in two million stories, but seed 3 later showed [one more bug](../bugs/old-disks/joint-change-ends-unaware.md).

Every hostile reading of [incarnations](old-disks.md#incarnations) had found another lost commit, each by hand. The simulator missed them, since they take five or six faults, each at just the right moment of a change of members.

## The test

[`clones.rs`](../../core/replication/tests/group/clones.rs) runs three to six voters, and lets a replica run as several processes at once. In three stories of four, one node's disk is cloned and rolled back at will. In the rest any node may move, and what it leaves behind runs on.
All of them restart, reboot, pause and stall, and their links are cut, slowed or made to hold their messages. No disk is trusted.

It checks that a term has one leader, that every leader holds what was committed in earlier terms, that no two replicas commit different entries at one index, that no deposed leader has a read confirmed, and that no sound disk is called old.

More kinds of story cover [the map's own group, shards whose runs it records](witnessed-runs.md#how-it-was-checked), and [seals and tickets](seals.md#how-it-was-checked).

`make test` tells 8,000 stories of each kind, in about 12 seconds on a busy machine. That is a guard, and too few for most of the table below. After a change to claims, run this with several ranges of seeds:

```sh
SEEDS=0..2 STORIES=50000 cargo test --profile simulation -p tallyport-replication no_copy_of
```

## What it finds

Each figure is the number of stories until the first failure, in a search of 50,000. A story takes one or two milliseconds.

| rule taken out | seed 0 | seed 1 |
|---|--:|--:|
| `incarnation_recorded` | 66 | 859 |
| `incarnation_durable` | 720 | 2,610 |
| `single_claim` | 4,314 | 2,613 |
| `vote_without_numbers` | 1,251 | 8,495 |
| `counted_vote` | 6,095 | 8,001 |
| `acceptance_without_numbers` | 13,881 | 12,108 |
| `counted_acceptance` | 35,231 | 14,710 |
| [the fix that was undone](../bugs/old-disks/accepted-claim.md), put back | 15,752 | 25,616 |
| [acceptances as they were](../bugs/old-disks/lagging-witness.md) before every one carried the numbers | none | 24,193 |
| `unasked_voter` | none | none |

The last rule [may no longer be needed](../bugs/old-disks/two-of-five-wait.md), now that votes and acceptances carry the numbers. The one before it was found by argument first, and the search was tuned until it found that too. So the table flatters it: a bug of another shape may be much rarer.

## What went wrong

- Random links and faults found only the crudest mutants. A scene now links a bare quorum, and ends at the moment of an election, a grant or a commit.
- A lost commit shows only if those that lack it elect a leader. So whenever they look like a quorum at the end of a story, they are left alone together.
- Going on from any new situation spread the search too thin. Stories are now sorted by how near they are to danger, such as whether a voter that the clone would not ask is leading, and each stage gets the same share.
- A scene that ended at a commit was cloned before the disk knew of that commit. Half of the scenes now end with a few steps in which only the disks work.

## What it leaves out

Groups of one and two voters were searched once, with a changed target, and showed [one more bug](../bugs/old-disks/two-voters-leftovers.md). An only voter that crashes before its own vote is durable may win that term again, which is harmless but fails the check.

Otherwise it has no `trust-disk`, no group of one or two voters, no full disks, and no two disks that are rolled back in place. It runs no shard map, so a replica that has left its group runs on.
Its logs are short, and it missed [a witness that begins a snapshot while it replays](../bugs/old-disks/witness-without-rows.md).
