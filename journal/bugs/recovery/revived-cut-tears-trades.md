# A recovery aborted the committed intents that a cut carried

`recover` discards a cut that is proved stale, and revives the commits of a kept cut's intents, whichever halves it rebuilds. [Two cases are open](#what-is-left).

**Who found it.** An independent model's test of [frozen rows](../../decisions/frozen-rows.md), on real processes.

**How it showed.** A leader logged a cut that reached nobody, and was later the only survivor. Acknowledged trades ended half applied, and the listing had 254 to 1,105 transactions in doubt, nearly all of them whole. `6122aa01` had completed those trades, and listed at most 8.

**The cause.** Frozen rows made any cut safe for keys, so `recover` stopped discarding stale ones. But a cut also moves open intents into the row of the handover, where no summary looked. The audit revived no commit for them, and their anchor had forgotten them by the time that the child asked.

**The fix** has two parts.

- A [disproved cut](revived-cut.md) is discarded at every cluster version. The proof was that no leader with a cut begins a session, which a second copy of frozen rows does. Such a session now has a mark in its count, and proves nothing.
- A parent's summary lists the intents in the handover that it owes. If the child's survivor lacks that handover, their commits go into the child's rebuild. That is safe even if the child never gets the intent, since each commit is real and a shard without the intent ignores it.

**The cost.** `recover` again asks an unfinished child for its session. No format changed.

**The tests.** `tools/defects/revived_cut_tears_trades.py` has the stale cut. `an_intent_that_survives_only_in_a_handover_is_completed` has a cut that is kept, and `a_copy_of_frozen_rows_disproves_no_cut` has the mark.

## Three more causes

Each takes a cut that is kept, and a child that lacks its handover. Each has a scenario in the simulator's `stale_cuts.rs`, which lost the carried intent before its fix.

| case | cause | fix | scenario, after `a_carried_intent_is_completed_` |
|---|---|---|---|
| The map calls the split finished. | The planner withdraws a rebuild, with its commits, three seconds after the group has settled. It made an exception only for a pending split, but the lost replicas may have finished this one. So a child whose handover took longer, as a second copy can, was never told. Nor did it note its loss for the feed. | A rebuilt child has not settled until three seconds after its own leader says that it is a shard. | `although_the_map_calls_its_split_finished` |
| Only the parent is rebuilt. | Commits reached a shard only in its own rebuild, and the audit listed nothing. | They go into the parent's rebuild, and the parent logs them in the handover, each as a row beside its intent. The trades are listed as in doubt. | `if_only_the_parent_is_rebuilt` |
| Only the child is rebuilt. | A parent that has a leader gave no summary. | `recover` reads that leader too, and counts its intents among the child's. | `if_only_the_child_is_rebuilt` |

**The run that had no explanation.** A trial on real processes had recovered from a follower that heard nothing of either half after a committed cut, and 1 of 14 runs lost an intent although both halves were rebuilt. That follower still heard the map, so the first row fits it. This is inferred: 36 runs of a new version of the trial, on the code before these fixes, lost nothing. An earlier guess was that an anchor's answer outran the replay.

**Another option** for the second row was to have the child replay its parent's rebuild from the map. It was argued and not built. The handover could reach the child before that map, and the parent's rebuild would have to outlast the child's intents.

**The cost.** The row of a found commit is a new form, under the gate of frozen rows. A listing can wait up to 20 seconds for a busy parent's summary.

## What is left

| case | why | expected failure |
|---|---|---|
| Only the parent is rebuilt, and the upgrade is not finalized. A carried intent can be aborted, and is listed as in doubt. | The last release cannot read the new row. | `a_carried_intent_is_completed_before_the_upgrade_is_finalized` |
| Whole trades from just before the cut are listed as in doubt, and so are those that the recovery completes. | A summary says neither when the cut was nor whether the rows are frozen, so the audit cannot tell the parent's part of an attempt from the child's. That needs a new inspection, and has not been tried. | `a_trade_that_was_resolved_before_a_cut_is_not_in_doubt` |

`trust-disk` audits no log, so on old disks it completes no intent, with or without a split.
