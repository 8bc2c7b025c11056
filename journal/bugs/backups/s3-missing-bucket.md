# A missing bucket was blamed on the manifest

A restore from a mistyped bucket said that the backup had no manifest.

**Who found it.** An independent model's comparison of the code with what its libraries and S3 really do.

**How it showed.** The error was "it has no manifest.json, so it is no backup".

**The cause.** Every 404 was taken for a missing object.

**The fix.** `NoSuchBucket` is an error that names the bucket, for reads, listings and uploads alike.

**The test.** `tools/defects/s3_missing_bucket.py`.

**Wrong guesses.** None.

**The cost.** None.
