# A forged backup ended the nodes that restored it

**Who found it.** An independent model's test of backups. Another's test of the outside saw a panic in the S3 library end a node.

**How it showed.** In `tools/defects/forged_backup_ends_nodes.py`, somebody who can write to the bucket changes one number in a segment. Two of three restoring nodes aborted. An absurd `AWS_POOL_IDLE_TIMEOUT` aborts a node too.

**The cause.** A sum overflowed on a job's thread, any panic stops a node, and the command then gave the same job to a second one.

**The fix.** Jobs run [in child processes](../../decisions/job-processes.md), so a panic ends only the job. The readers are fuzzed too, with files whose checksums are mended, since the command runs them as well.
That found a count of files that was listed whole in memory, a piece of a shard that does not exist, and three more sums that overflowed. Each is now refused or bounded.

**The cost.** About a quarter more CPU for a node's jobs.

**The tests.** `a_panic_in_the_s3_library_costs_a_backup_only_time`, `no_forged_file_causes_a_panic` and `no_forged_job_causes_a_panic`.

**What is left.** The command has no limit on its own memory, and the manifest, which only the command reads, is not fuzzed. So a forged backup can still end the command without a tidy error.
