# A backup could not cross a slow link to its bucket

Each request had 30 seconds in all, and a transfer now has as long as its size needs.

**Who found it.** An independent model's test of backups to buckets.

**How it showed.** In `tools/defects/s3_slow_upload.py`, a backup of 16 MB failed on a steady link of 1.6 Mbit/s.

**The cause.** The library's default limit covers a request's body too.

**The fix.** A download fails only after 30 seconds of silence. An upload has 30 seconds more than it would take at 64 kbit/s.

**The test.** The script. A slow download has no test.

**Wrong guesses.** The library's limit on silence does not suit uploads, since it runs from the start of the request, and the library does not report an upload's progress.

**The cost.** An upload of 4 MiB to a server that never answers is begun again after nine minutes. A signal still ends the command in seconds.
