# A recovery loses part of a commit whose record has been trimmed

This bug is open: a survivor's intent is completed only while some log or coordinator still has its commit.

**Who found it.** An independent model's review of the code and of this journal. A [disaster seed](recover-abandoned-listing.md) had shown it.

**How it shows.** A participant loses its majority, and its survivor has an intent without the resolution. With the anchor's whole log, the audit finds the commit. Once that log is trimmed it finds none, so the intent is aborted although the anchor's part stays.
The expected failures are `an_intent_is_completed_although_a_healthy_anchor_has_trimmed_its_commit` and, on a whole simulated cluster, `a_survivors_intent_is_completed_although_the_anchors_log_is_trimmed`.

**The cause.** An anchor drops its record once a majority of each participant has logged the resolution. Only its log then has the commit, and nothing holds a log for a recovery.

**Why it is open.** After the trim, an anchor whose keys have been written again is in the same state whether the attempt committed or was aborted, so `recover` cannot tell.
Holding logs from the first listing on would narrow the gap, but a log can as well be trimmed before anybody asks. Keeping each record until every replica of each participant has the resolution would close it, but one dead follower would then make records pile up.

**An attempt that works, and is not yet safe to keep.** A dead follower can have only the intents that it was sent, which end 64 entries after the last that it acknowledged. So in `6a29aad4` a participant withholds its `Resolved` while some voter may have the intent and lacks the resolution. That made the simulated scenario pass, and 100 ordinary seeds passed too. It was undone for these reasons.

| what is wrong with it | how that is known |
|---|---|
| Anchors send the held `Resolve`s again for as long as the node is dead. | After 10,000 trades a second, three idle nodes with one dead sent 2.0 MB a minute, against 0.7 MB. |
| A `Resolve` that finds no intent is held too, since a predecessor may have resolved it. An ID's shard sends such copies all the time, so its records would pile up without bound. | Read from the code. |
| Each turn goes over all that is held. | Read from the code. |
| Held records keep their pages, whose replies count against an anchor's room for more. So one dead node could cause lasting refusals. | Read from the code. Four tries to show it failed. |

The next try should hold a repeated `Resolve` only if its attempt is already held or began before this leader, and should keep a queue for each follower. A gated answer that meant "resolved, but keep the commit" would let the anchor move that commit to a small row of its own, and so end the resends and free the page. Neither covers a follower that is lost in the middle of catching up.
