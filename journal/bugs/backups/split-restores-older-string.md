# A backup holds half of a transaction after a split

**Fixed.** It came with delegated strings, after `b6749427`.

**Who found it.** An independent model's test of backups, with `split_restores_older_string`.

**How it showed.** Transactions set two hot strings while their shards split and links were reset. A restore and a promoted standby had an older value in one string of 14 of 1,384 pairs. The first cluster was right.

**The cause.** A participant applies the writes of a delegated string in any order. If one `Resolve` is late, the parent records a later commit, and the cut carries the earlier intent to the child. A backup stores a parent's changes before its child's, and its readers applied them as they came.

**The fix.** Only a commit's position orders a key's changes. Restores, exports, bases and standbys all read through `order.rs`. Before it gives out a change, it gives out every earlier one that another shard has made to that slot. That holds for every way of sharing a key, since it looks at none of them.

A base, or one job of a standby's round, used to end after any segment, and so could part a parent's change from its child's earlier one. It now ends only where no later piece of a shard that has split comes before what it has.

**Earlier backups.** Their pieces have the positions, so they now restore rightly. Their bases do not, so a shard that has split uses only a base that says that it was folded in order. It says so with a layer of no files, which `46479ff47` passes over, so the format is still 5. If a continued backup has had a split and its last base lacks the mark, its bases begin again from the first segment.

A backup that `46479ff47` wrote under the script, with two bases, had 5 of 1,669 pairs wrong when that release restored it, and none with the fix. That release also restored a backup with two marked bases.

**What else was considered.**

- Merging all of a shard's descendants by position is simpler, but holds a piece of each in memory for as long as they are all written. As it is, a piece is opened early only if a cut has carried an intent that overtakes its parent.
- Keeping positions in the layers would raise the format, and enlarge every base.
- Letting no cut carry a delegated write would mend no backup that exists, and the next way of sharing a key would need its own rule.

**The cost.** A job names about 40 more bytes for each piece of a shard that has split, and a piece that is opened early is read twice. A standby that is over 64 segments behind, or a base that is over 600, reads the segments' lists twice if any shard has split. Restoring an earlier backup replays all of the changes of the shards that split. Bases that are begun again leave their old files in the bucket.

A standby that `46479ff47` has fed across a split keeps any wrong value until that key is next written, so it [is refused](upgraded-standby-keeps-older-string.md), and must be built again.

**The tests.** Those in `core/backup/src/tests/splits.rs` restore made-up backups at random moments, with both kinds of base. The mutants are `position_orders_changes`, `run_ends_after_children`, `split_shard_needs_ordered_base` and `no_base_on_unordered_base`. They replace `parent_changes_first`, since no answer now depends on that order.

The simulator missed the bug because its few keys are soon written again. Its seeds with faults, splits and a backup now end their storms with a drill, `split_under_shared_keys`. Crowds share fresh strings, counters, lists, sorted sets and sets, and scripts borrow two keys. Half of the last `Resolve`s are late, and a split carries the rest. CI requires each kind to meet a cut. With `position_orders_changes` taken out, 4 of the first 200 seeds fail.
