# A shard that had lost its cut never served again if an intent lay on both halves

**Fixed.** Two independent models' tests of recovery found it, and 0.2.0 has it too.

**How it showed.** A recovery took a parent back to before its cut, and to an open intent whose first key was in the upper half and whose second was in the lower. `recover` exited with 0, and the parent answered `UNAVAILABLE` for ever.

**The cause.** Such a parent serves nobody until it has cut again, and an intent on both halves holds up a cut. An intent is addressed by the slot of its first key, which the map gave to the child, so no word of its outcome reached the parent.

| cause | fix |
|---|---|
| The anchor sent its answer to a `Push` only to that slot. | If the sender does not own the slot, the anchor repeats the answer to the sender's address. A final status is true whoever hears it, and the parent still ignores one for an intent that its child has too. |
| The audit gave the commit to no shard that lacked the cut. With only the first fix, the anchor had forgotten the commit, so the parent aborted its half of the trade. | The audit gives the commit to an earlier owner of the slot whose survivor has the intent and lacks the cut. That shard does not apply it if a finished split would have carried the intent. |
| A parent that had lost two cuts ignored the status of an intent that the second would carry, although that intent held up the first. | It considers only the cuts before one that the intent holds up. |

The parent could have asked under a slot of its own. But the anchor knows the receipt's shard by the intent's slot, so that answer would lack the receipt.

**The cost.** A push whose sender and anchor disagree about a split gets one more message. No format or message is new. The anchor's node must run this release.

**What is left.** `recover` still lists such a trade as in doubt, although it completes it wherever it finds the commit.

**The tests.** `intent_blocks_lost_cut` and `aborted_intent_blocks_lost_cut` in tools/defects both got `UNAVAILABLE` before. Without the second fix the first finds a torn trade, and without the third the second still gets `UNAVAILABLE`. `a_parent_that_has_lost_its_cut_replays_no_commit_of_an_intent_that_its_child_has` covers the exception in the second fix. The simulator has no scenario for this.
