# A paused job stopped every checkpoint

**Who found it.** An independent model's test of the fixes to backups, with `paused_job_stops_checkpoints`.

**How it showed.** After SIGSTOP to one `tallyport-job`, a continuous backup made no checkpoint for as long as it was watched.

**The cause.** It came with the jobs' processes. A node timed a job only while that waited for its bucket, and meanwhile told the command that the job went on.

**The fix.** Every wait for the process has a deadline. One that is not waiting for the bucket has 10 seconds to speak, or a minute if no checkpoint waits for its job. It is then killed, and the job goes elsewhere.

**The cost.** A job that computes for that long without a word is done again by another node, or by the command.

**The test.** `no_backup_waits_for_ever_for_a_jobs_process_that_is_paused`.

**The first form of the fix** then waited for the killed process without limit. Another independent model's test held one with a debugger, in `debugged_job_stops_checkpoints`. A thread now reaps it, and the job waits a second at most. A third test found a second such wait, in `killed_debugged_job_stops_checkpoints`, and both now share that bound.
