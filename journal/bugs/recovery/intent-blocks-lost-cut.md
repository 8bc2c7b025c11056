# A shard that has lost its cut does not serve again if an intent lies on both halves

**This bug is open.** Two independent models' tests of recovery found it, and 0.2.0 has it too.

**How it showed.** A recovery took a parent back to before its cut, and to an open intent whose first key was in the upper half and whose second was in the lower. `recover` exited with 0, and the parent answered `UNAVAILABLE` for ever.

**The cause.** Such a parent serves nobody until it has cut again, and an intent on both halves holds up a cut. An intent is addressed by the slot of its first key, which the map gave to the child, so no word of its outcome reached the parent.

**What was tried.** Commit `689929fa` made these three changes.

| cause | change |
|---|---|
| The anchor sent its answer to a `Push` only to that slot. | If the sender does not own the slot, the anchor repeats the answer to the sender's address. A final status is true whoever hears it, and the parent still ignores one for an intent that its child has too. |
| The audit gave the commit to no shard that lacked the cut. With only the first fix, the anchor had forgotten the commit, so the parent aborted its half of the trade. | The audit gives the commit to an earlier owner of the slot whose survivor has the intent and lacks the cut. That shard does not apply it if a finished split would have carried the intent. |
| A parent that had lost two cuts ignored the status of an intent that the second would carry, although that intent held up the first. | It considers only the cuts before one that the intent holds up. |

The parent could have asked under a slot of its own. But the anchor knows the receipt's shard by the intent's slot, so that answer would lack the receipt.

**Why it was undone.** It passed its own scripts, but an independent model's test showed a torn trade where there had been only a refusal. A shard and then its child had split, and a recovery took both back. Only the parent was given the commit, and skipped it. The child inherited the intent, was now told `TooOld`, and aborted its half.

That test also showed that the fix was partial, since shards stayed unavailable in 26 of 67 random recoveries. A parent in doubt answers no ping, so `Coordinator::route` drops an answer that goes by a slot which the parent keeps, and a `Push` to an anchor that is in doubt itself.

**What was not tried.** The commit could go to each rebuilt descendant that lacks its handover, and every `Push` could be answered at its sender's address. Two parents that anchor each other's trades would need more.

**The tests.** These scripts in tools/defects are expected to fail: `intent_blocks_lost_cut`, `aborted_intent_blocks_lost_cut`, `kept_intent_blocks_lost_cut`, `lost_cuts_block_each_other` and `twice_carried_trade_tears`. The simulator has no scenario for this.
