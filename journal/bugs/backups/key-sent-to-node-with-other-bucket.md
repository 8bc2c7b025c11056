# A restore sent the key to a node that found another backup

**Who found it.** An independent model's test of the fixes to backups, with `key_sent_to_node_with_other_bucket`.

**How it showed.** A node's `AWS_ENDPOINT` named another server, which had another backup under the same bucket and prefix. The node passed the probe, and was sent the backup's key. The restore was right.

**The cause.** A restore writes nothing, so its probe asked for `manifest.json`, which every backup has.

**The fix.** It asks for the backup's file of settings, whose name has 64 random bits. Backups that are too old to have that file have no key either.

**The test.** `a_node_that_finds_another_backup_in_that_place_is_given_no_job_of_a_restore`.
