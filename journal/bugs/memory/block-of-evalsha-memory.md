# A block of EVALSHAs became a message of 600 MB

Each call of a script carried its whole source to the leader, and no limit counted that.

**Who found it.** An independent model's test of rights and guards.

**How it showed.** 9,999 calls of a script of 60 KB took a node of 256 MiB to 1,600 MiB.

**The cause.** A script's step is weighed by what it may log, which leaves its source out.

**The fix.** The sources count towards the 8 MiB that a request may work out. Beyond that its scripts run in the session, which sends no source.

**The test.** `tools/defects/block_of_evalsha_memory.py`.

**Wrong guesses.** None.

**The cost.** Such a block is as slow as one across shards.
