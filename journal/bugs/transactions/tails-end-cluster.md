# A commit that merged long tails ended its cluster

An acknowledged sale merged the tails of all its lists or sorted sets into one log entry, which was too large, and stopped every leader of its shard at every start.

**Who found it.** Independent models' tests of shared collections and of limits.

**How it showed.** After a pause of one node under 27 MB of appends, or a stall of one link beside sorted sets with long members, each leader aborted with `an entry of 131389202 bytes`.

**The cause.** A Prepare measured a note for each shared write, or a merge of the tail as it then was. Its commit merged whatever had come since, with no limit. The bounds on a tail were for one key, and for the notes' own bytes, while a note of a sorted set rewrites a leaf whose size depends on other members.

**The fix.** Once a shard has voted, its commit chooses nothing, refuses nothing and logs no more than was measured. `core/shard/src/eval/plan/vote.rs` lists how each part of that is kept. A Prepare measures notes. A commit may go through, log and record 4 MiB more for tails and trees, and otherwise leaves those notes. The leader then merges the tail by commits of its own. Whether steps may leave notes depends only on them and on their key, so an inherited intent needs no more than `46479ff47` stored. Steps that may not, such as the removal of a last member, have their key to themselves, and their Prepare measures the merge.

**The test.** `core/shard/tests/protocol/votes.rs`, `tools/defects/long_tails_end_cluster.py` and `sorted_tails_end_cluster.py`. `shell/cli/tests/processes/upgrades/wrecks.rs` opens a cluster that `46479ff47` left in this state. The leader also notes any planned commit that passes its measure, which fails the simulator, where the allowance shrinks to 700 bytes.
The two scripts stopped making such tails when [shared writes began to wait for news](../../decisions/shared-collections.md#the-order-of-real-time) of other anchors. Writes that have one anchor still make them, as the first test does, and so do those that pass an overdue intent.

**The cost.** A merge of its own takes the key's lock and gives it a new version. So it fails a `WATCH`, and the feed shows it as a transaction without an ID. No such merge is made unless a commit meets over 4 MiB of that work.

## What else was weighed

| option | why not |
|---|---|
| Lock lists and sorted sets whole. | Sales would fall from 7,300 a second to 1,100. Stored tails and open intents would need all of this in any case. |
| Let every shared commit leave a note, and merge only apart. | Each merge would fail watches, and would wait for all open writes on a busy key. |
| Merge apart without a new version. | History's chains, backups and the undo log all find a key's changes by its version. |

**A wrong guess.** The first merges filled each batch, for which nobody waited. It lingered for 20 ms, and requests were refused meanwhile. Merges now leave half of a batch, and hurry it.
