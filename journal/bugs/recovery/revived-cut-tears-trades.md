# A recovery aborted the committed intents that a cut carried

`recover` again discards a cut that is proved stale, and revives the commits of a kept cut's intents if it rebuilds both halves. [Other cases are open](#what-is-left).

**Who found it.** An independent model's test of [frozen rows](../../decisions/frozen-rows.md), on real processes.

**How it showed.** A leader logged a cut that reached nobody, and was later the only survivor. Acknowledged trades ended half applied, and the listing had 254 to 1,105 transactions in doubt, nearly all of them whole. `6122aa01` had completed those trades, and listed at most 8.

**The cause.** Frozen rows made any cut safe for keys, so `recover` stopped discarding stale ones. But a cut also moves open intents into the row of the handover, where no summary looked. The audit revived no commit for them, and their anchor had forgotten them by the time that the child asked.

**The fix** has two parts.

- A [disproved cut](revived-cut.md) is discarded at every cluster version. The proof was that no leader with a cut begins a session, which a second copy of frozen rows does. Such a session now has a mark in its count, and proves nothing.
- A parent's summary lists the intents in the handover that it owes. If the child's survivor lacks that handover, their commits go into the child's rebuild. That is safe even if the child never gets the intent, since each commit is real and a shard without the intent ignores it.

**The cost.** `recover` again asks an unfinished child for its session. No format changed.

**The tests.** `tools/defects/revived_cut_tears_trades.py` has the stale cut. `an_intent_that_survives_only_in_a_handover_is_completed` has a cut that is kept, and `a_copy_of_frozen_rows_disproves_no_cut` has the mark.

## What is left

Each of these takes a cut that is kept, and a child that lacks its handover.

| case | why | expected failure |
|---|---|---|
| Only the parent is rebuilt. A carried intent can be aborted, and is not listed. | Commits reach a shard only in its rebuild. The child would have to replay its parent's. | `a_carried_intent_is_completed_if_only_the_parent_is_rebuilt` |
| Only the child is rebuilt. Such an intent can be aborted, and is listed as in doubt. | A parent that has a leader gives no summary. | `a_carried_intent_is_completed_if_only_the_child_is_rebuilt` |
| Whole trades from just before the cut are listed as in doubt, and so are those that the recovery completes. | A summary says neither when the cut was nor whether the rows are frozen, so the audit cannot tell the parent's part of an attempt from the child's. That needs a new inspection. | `a_trade_that_was_resolved_before_a_cut_is_not_in_doubt` |

Even if both halves are rebuilt, the oldest carried intents are sometimes not completed, for a reason that is not known. Their trades are listed as in doubt. A trial on real processes recovered from a follower that heard nothing of either half after a committed cut. Before the fix, all 6 runs tore trades, and the 4 that were examined lost every carried intent. After it, 12 of 58 runs lost between 1 and 11 of them. The guess was that an anchor's answer outran the replay of the commits, which a child made only at its next tick. It now replays them as it becomes a shard, but 1 of 14 runs still lost an intent. No test shows this reliably.

None of the table's fixes has been tried. `trust-disk` audits no log, so on old disks it completes no intent, with or without a split.
