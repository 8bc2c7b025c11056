# Bugs in users, rights and connections from strangers

| bug | |
|---|---|
| [cached-password-guesses](cached-password-guesses.md) | The cache of passwords answered a right guess at once, so a guesser could skip the slow hash by never waiting for the wrong ones. |
| [caught-denial-logged-twice](caught-denial-logged-twice.md) | A script that had been noted in the audit log was noted again when a later run ended with `NOPERM`. |
| [certs-overwrite-password](certs-overwrite-password.md) | A renewal wrote a new password over the admin's if the hash was missing, and now refuses. |
| [console-without-cert](console-without-cert.md) | With `--require-client-certs`, a password alone still read stored values through the HTTP port. |
| [deleted-admin-recovers](deleted-admin-recovers.md) | A node that missed an admin's deletion let that admin run `recover` or `trust-disk`, so a node that cannot confirm its users now asks for a key from its own directory. |
| [deleted-admin-returns](deleted-admin-returns.md) | An edit of the users was applied to the newest table without asking whether its sender was still an admin there, so a revocation could be undone for good. |
| [deleted-admin-trusts](deleted-admin-trusts.md) | A node that had not yet heard of an admin's deletion carried out that admin's `trust-disk` at once, even beside nodes that knew. |
| [empty-channel-pattern](empty-channel-pattern.md) | A bare `&` was stored as `resetchannels`, and is now refused. |
| [first-password-returns](first-password-returns.md) | A node with an empty disk let the first admin password queue edits of the users, and committed those that were still queued when it joined. |
| [flood-of-checks](flood-of-checks.md) | In a long surge of races among 240 coordinators, checks of queued guards took all of a worker's time, so that hardly anything committed and a reply missed the 3 seconds. |
| [forbidden-script-uses-id](forbidden-script-uses-id.md) | A script that lacked a right aborted its ID for good, with a reply that named no right. |
| [history-escapes-rate](history-escapes-rate.md) | It is now counted like any command that names a key. |
| [idle-users](idle-users.md) | Only the limit on open files bounded a user's idle connections, and `--memory` now limits their number too. |
| [lost-users-return](lost-users-return.md) | After `trust-disk`, a returning node's table of users could pass for the later one, so the edition now leaps whenever the map's group goes on from a trusted disk. |
| [lost-zone-blocks-user-changes](lost-zone-blocks-user-changes.md) | A change to the users was confirmed only if each group lacked at most one node, although a group of five has a majority without two. |
| [new-authority](new-authority.md) | Until some user had been edited, each node took the admin's password from its own `admin.hash`, so new certificates changed it one node at a time. |
| [overflow-oracle](overflow-oracle.md) | `TXN`'s `ADD` needed only the right to write, although whether it overflows tells what the counter holds. |
| [password-reset-called-undone](password-reset-called-undone.md) | An edit that replaced a password seemed undone whenever another edit closely followed it, and a node now compares the user with the one that it proposed. |
| [private-key-in-log](private-key-in-log.md) | The PEM parser's error quoted the line that it could not read, and its errors are now replaced by fixed sentences. |
| [queued-script-keeps-rights](queued-script-keeps-rights.md) | A user could hold a script back for as long as it liked, and then run it with rights that it had lost. |
| [readable-data-files](readable-data-files.md) | A node's files and a backup's were made with the usual mode, which lets anyone read them. |
| [recover-copies-revives-user](recover-copies-revives-user.md) | A disk of unknown age counted as a witness of deletions, and now only one that is verified or trusted does. |
| [recover-old-disks-revives-user](recover-old-disks-revives-user.md) | `recover` doubted the users only if a node was named as lost, and now doubts them whenever the shard map restarts without a witness. |
| [recover-revives-user](recover-revives-user.md) | A recovery restarted the shard map from a survivor that had missed a deletion, and only warned of it. |
| [renewal-for-servers-only](renewal-for-servers-only.md) | A node checked its certificate only as a server's, and it now checks it as a client's too. |
| [revoked-between-workers](revoked-between-workers.md) | A request that one worker passed to another went on under the newer users, and it is now refused unless both go by the same edition. |
| [revoked-on-stalled-disk](revoked-on-stalled-disk.md) | A node enforced new users only once it had saved them, and went on coordinating meanwhile. |
| [revoked-script-runs](revoked-script-runs.md) | A script that waited in a pipeline kept the rights that its user had when it was compiled. |
| [revoked-user-reads-snapshot](revoked-user-reads-snapshot.md) | A leader that had been cut off and deposed served pinned reads to a user whose deletion had been confirmed. |
| [revoked-without-seeds](revoked-without-seeds.md) | Only the node that a client spoke to checked its rights, and that node learnt of a revocation only from the planner or its `--join`. |
| [shop-rights-lack-recipes](shop-rights-lack-recipes.md) | The list for `shop` now has `~opened:*`, `~top-sellers` and `~outbox`. |
| [stranger-files](stranger-files.md) | Connections that never logged in could hold so many descriptors that a secure node exited when its log needed a file. |
| [stranger-memory](stranger-memory.md) | What TLS holds now counts against the clients' memory, and unfinished handshakes have a bound in bytes. |
| [timed-write-needs-read-right](timed-write-needs-read-right.md) | A script that called `TIME` and set a write-only key got `NOPERM` when it met another. |
| [tls-ends-unannounced](tls-ends-unannounced.md) | A node ended TLS connections with no close_notify, which strict clients report as an error. |
| [unaudited-flush](unaudited-flush.md) | A transaction that both flushed and published left no `flush` line, and the audit log now looks inside it. |
| [unaudited-guesses](unaudited-guesses.md) | A login whose connection closed before the verdict left no line, and it now counts as failed. |
| [user-edit-acts-twice](user-edit-acts-twice.md) | A node that passed over the edition which it had proposed made its edit again, and it now does so only if it knows that the edit lost. |
| [user-edits-refill-rates](user-edits-refill-rates.md) | Each user's bucket now outlasts the editions of the users. |
| [users-after-two-trusts](users-after-two-trusts.md) | A lost table of users was taken only if it was lost at the last fork, so a leap of the edition now counts as no change to the users. |
| [script-evades-audit](script-evades-audit.md) | A denial was noted where its error was written, and is now noted where its script runs. |
