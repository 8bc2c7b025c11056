# One node that could not reach the bucket stalled every checkpoint

**Who found it.** An independent model's test of what the code assumes about the outside.

**How it showed.** In `tools/defects/one_node_without_bucket_stalls_checkpoints.py`, one node of three gets no answer from the bucket. There was no checkpoint for 60 seconds of every 90.

**The cause.** The node retried for a minute, and the command waited for as long as the node answered. After 30 seconds of being shunned, the node was tried with a checkpoint's own job.

**The fix.** A job tells its node when it waits for the bucket, and the node ends it after 5 seconds and the time that its bytes need. The command takes back the jobs that were waiting behind it.
A node gets jobs only after a probe that reads from the bucket, and no job waits for a probe, except for up to 6 seconds as the command starts.

**The cost.** A node whose link to the bucket gives a job under 2 Mbit/s leaves its copies to the command. One that can read but whose uploads hang delays a checkpoint by 5 seconds or more in every 35.

**The test.** `no_checkpoint_waits_long_for_a_node_whose_bucket_falls_silent`.
