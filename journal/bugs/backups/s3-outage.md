# An outage of the bucket ended a continuous backup

A failed upload ended the command within seconds, and is now tried again for as long as an outage of the cluster is waited out.

**How it showed.** In `tools/defects/s3_outage.py`, the command exited 4 s into an outage of 40.

**The cause.** Only requests to the cluster were repeated. The manifest was also written under the lock that the renewal of leases needs.

**The fix.** Uploads are [safe to repeat](s3-late-manifest.md), so the command repeats them, says so, and renews its leases meanwhile. A refusal, such as of the credentials, still ends it.

**The test.** `test_a_continuous_backup_waits_out_an_outage_of_its_bucket`.

**What it cost.** The shards keep their changes for as long as the outage lasts.
