# A backup waited for ever on a server without conditional writes

The status 501 was taken for an outage, and it is now final.

**Who found it.** An independent model's test of backups to buckets.

**How it showed.** In `tools/defects/s3_not_implemented.py`, `backup --follow` was still trying after 80 seconds.

**The cause.** Only statuses from 400 to 499 counted as final.

**The fix.** 501 ends the command, with an error that names conditional writes.

**The test.** The script, and `a_server_that_gets_any_one_condition_wrong_or_lacks_them_is_refused`.

**Wrong guesses.** None.

**The cost.** Nothing.
