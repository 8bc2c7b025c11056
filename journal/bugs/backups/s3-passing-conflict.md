# One conflict at the bucket ended a backup

A 409 on a plain upload, which passes by itself, ended the command with status 1.

**Who found it.** An independent model's comparison of the code with what its libraries and S3 really do.

**How it showed.** The backup said that a file of its own "already exists".

**The cause.** The library calls every 409 `AlreadyExists`, and only its generic errors were taken for outages.

**The fix.** A 409 is an outage, so the upload is tried again. Conditional uploads already read the object to judge it.

**The test.** `tools/defects/s3_passing_conflict.py`.

**Wrong guesses.** None.

**The cost.** None.
