# A participant that had slept hid commits from a restore

A participant that was suspended between a commit's Prepare and its Resolve dated its part too late, by as long as it had slept.

**How it showed.** In the simulator, a write to two shards was acknowledged, and the leader of one of them was then suspended with its monotonic clock stopped. Its part was dated 695 ms late after a sleep of 0.7 s, and 5,984 ms late after one of 6 s while the third node was down. Neither date was marked as in doubt.
`restore --until` ends before the first part with a later date. So a restore to a time in that sleep would have left out this commit and all that followed it on any shard, and reported success. The feed gave the commit the late time too.

**The cause.** A participant's part [has the time of its Prepare](clock-outage-until.md). That was found at the Resolve, by counting back from the wall time on the monotonic clock, which had not counted the sleep.

**The fix.** An [intent](../../../core/shard/src/txn/resolve.rs) notes the earliest that the wall time can be when it is logged, and its part has the earlier of the two times. So a date can only become earlier. That is harmless, since a transaction's time is its anchor's, and an inherited intent's part already had zero.

**The tests.** `a_participant_that_was_suspended_dates_no_commit_after_its_acknowledgement` and `an_intent_that_is_resolved_after_a_sleep_is_not_dated_after_it`. The mutant is `date_counted_back`.

**Wrong guesses.** None.

**The cost.** An open intent takes 8 more bytes of memory. No format changed, and records that were written before the fix keep their dates.
