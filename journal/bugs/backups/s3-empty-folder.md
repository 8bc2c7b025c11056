# A backup refused an empty folder of a bucket

A folder that had been made in a web console was called "not empty".

**Who found it.** An independent model's comparison of the code with what its libraries and S3 really do.

**How it showed.** The backup ended at once, and asked for a new place.

**The cause.** A console stores an empty object under the folder's own name, and it was counted as a file.

**The fix.** That object is passed over.

**The test.** `tools/defects/s3_empty_folder.py`.

**Wrong guesses.** None.

**The cost.** None.
