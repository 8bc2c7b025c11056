# A backup that waited for a lost shard starved every other

The jobs of a backup that waited for a lost shard held all of a node's room for pages, so a shard now turns such a request away at once.

**How it showed.** Five nodes of 256 MiB had 96 shards. A continuous backup with `--jobs 96` had taken its leases when two nodes died under load, which left 18 shards without a majority, and intents that they anchor on most of the others.
A partial backup of 75 MiB then took under 10 s alone, of which 5 went on finding the lost shards. Beside the continuous one it had copied 22 MiB after 100 s. With 24 jobs on 30 shards it lost only two seconds.

**The cause** was [the count of backups' pages](backup-many-jobs.md). A request for a snapshot's page makes the pin if there is none, and waited until its deadline for the pin's intents, holding its room all the while.
It then counted as late, so that the next such request held the whole node's room. The partial backup got a turn so seldom that its pins lapsed between turns.

**The fix.** If the pin waits for an intent that has been open for 0.4 s, [the leader answers `Full`](../../../core/shard/src/leader/control.rs) and goes on making the pin. The command already asks again after that answer, so no format changed.
A request that met only younger intents gets that answer when its coordinator sends it again, after half a second. The same partial backup now takes 7.4 s beside the continuous one, and 7.5 s alone.

**The test** is `a_snapshot_that_waits_for_a_lost_shard_holds_up_no_other_backup`.

**Wrong guesses.** The leader could refuse to begin a pin while an intent is old. But a busy shard may always have one, whereas a pin waits only for those that it found.

**The cost.** A job that waits for such an intent asks ten times a second, and may learn of its pin a tenth of a second late.

**A checkpoint did the same.** A request for a page of changes waits for intents too, if a shard is lost between the choice of a checkpoint and its copy. The leader now [turns that away](../../../core/shard/src/history/queries.rs) by the same rule.
The command takes any response to that request for a page, so the coordinator answers `OVERLOADED`, which the command already sends again. Such a checkpoint may end one pause between tries later than it did.
The tests are `a_checkpoint_that_waits_for_a_lost_shard_holds_up_no_other_backup` and `a_request_for_changes_is_refused_while_an_intent_is_stalled_and_later_has_its_commit`.
