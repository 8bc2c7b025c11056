# A new authority stalled a continuous backup for ever

A command that follows the cluster now reads its certificates again each second, as a node does.

**Who found it.** An independent model's test of the operator's tools.

**How it showed.** After the documented replacement of the authority, `backup --follow` made no more checkpoints, and did not exit. `f4bd482c` has the bug too.

**The cause.** It read `--tls-ca` once, and took a certificate that it could not verify for an outage.

**The fix.** All clients of one `Members` share their credentials, and a thread replaces the certificates in them. That covers standbys, the feed and imports too, and a renewed client certificate. The password is still read once, since it often comes through a pipe. Certificates that come through a pipe are read once too.

Ending the command instead was argued against: one node with a bad certificate, beside an outage, would then end a backup.

**The test.** `new_authority_stalls_backup`.

**Wrong guesses.** None.

**The cost.** Up to three small files are read each second.
