# `recover` said "not applied" of writes that were applied

The listing of `tallyport recover` could disagree with a commit that an anchor had recorded, so an operator who followed it would have made writes twice, or not at all.

**How it showed.** Disaster seed 900007473 listed an acknowledged parallel commit as `IN DOUBT` and "not applied", and the transaction ended up whole.
A search for the same mistake in two-round commits found two more. Both need the anchor and a participant to be rebuilt together, with a participant's survivor that lags.

| case | cause | fix |
|---|---|---|
| The anchor of a parallel commit had logged the record, and had not yet resolved its own intent. | The audit judged the open intent without looking at the shard's own record. | It passes over an intent whose commit is recorded. The case has since gone with [the protocol](../../decisions/parallel-commits.md). |
| An intent was listed as "not applied", and the recovery applied it. | The anchor had more than 5,000 findings. Its finding of the commit was only counted, but the commit itself went into the plan. | The listing takes every commit in the plan into account. |
| An intent was listed as `COMPLETED`, and was aborted. | The anchor's survivor had deleted the record in an entry that was not known to be committed, and its log no longer had the entry that made the record. The summary counted that record, and the audit did not. | The audit examines a page of records before it follows the page's deletion. |

**Tests.** The second case is `an_intent_that_the_plan_commits_is_shown_so_though_its_anchors_finding_is_omitted`, and the third is `an_intent_is_completed_from_a_record_of_which_the_anchors_log_has_only_the_deletion`.
The first was `an_anchor_that_has_recorded_a_commit_does_not_list_its_own_part_as_in_doubt`, which went with the protocol. Each failed without its fix.

**A wrong guess.** A record outlives the anchor's GC threshold and its log while a participant is away, and it seemed that the audit might then call the commit forgotten. It does not, and `a_recorded_commit_is_not_in_doubt_though_it_is_older_than_the_anchors_log_and_threshold` keeps it so.

**Cost.** None.
