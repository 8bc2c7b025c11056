# A large job took any node past its memory

**Who found it.** An independent model's test of backups.

**How it showed.** In `tools/defects/large_job_bursts_any_node.py`, an admin sends two jobs that list millions of empty names to a node without `--allow-backups`. A node of 256 MiB took 495.

**The cause.** The node decoded the whole order before it looked at the place. Nothing bounded the orders that waited, or the size of a file that a job read.

**The fix.** The node reads only the URL. The rest is decoded [in a child process](../../decisions/job-processes.md), which ends at its share of `--memory`. The orders and results that wait may take a thirty-second of that memory.

**The cost.** A job that needs more than its share is done by the command, and the nodes that tried it get no jobs for 30 seconds.

**The tests.** `no_job_and_no_file_takes_a_node_past_its_memory` and `a_node_keeps_few_large_jobs_waiting`.
