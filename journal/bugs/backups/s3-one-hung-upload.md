# One upload that hung ended a backup

An upload could use up all of the time for retries by itself, and it is now always tried a second time.

**Who found it.** An independent model's test of the fixes to imports and standbys.

**How it showed.** In `tools/defects/s3_one_hung_upload.py`, a healthy bucket left one upload unanswered, and the backup exited with 1 after 70 seconds.

**The cause.** The limit on an upload of over 240 KB is longer than the minute for retries, and it encloses the library's own retries.

**The fix.** A first try that is cut short never ends the retries.

**The test.** The script.

**Wrong guesses.** Counting the minute from the first failure would double it for the requests that the library has already repeated.

**The cost.** A backup waits for two such limits before it gives up on a bucket that falls silent during an upload, which is 18 minutes for a file of 4 MiB.
