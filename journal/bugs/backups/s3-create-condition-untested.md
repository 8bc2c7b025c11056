# A bucket that ignored `If-None-Match` was accepted

The test of a bucket stopped at its first refusal, and it now tries each condition.

**Who found it.** An independent model's test of backups to buckets.

**How it showed.** In `tools/defects/s3_create_condition_untested.py`, another cluster's late manifest replaced a backup that had exited with 0.

**The cause.** Creation was tested only if the server had ignored a wrong tag.

**The fix.** The probe is stored. A second creation and a wrong tag must then be refused, and the right tag must be taken.

**The test.** The script, and `a_server_that_gets_any_one_condition_wrong_or_lacks_them_is_refused`.

**Wrong guesses.** None.

**The cost.** Four more requests at the start, and a small object that stays.
