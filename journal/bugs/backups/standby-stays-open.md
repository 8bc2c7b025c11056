# A standby stayed open to strangers after the first cluster was shut

A standby passed over `default` whenever its rules had `nopass`, and it now follows that user unless that would open what its operator has shut.

**Who found it.** An independent model's test of backups and standbys.

**How it showed.** In `tools/defects/standby_stays_open.py`, a stranger ran `FLUSHALL` on the promoted standby after `ACL SETUSER default off` on the first cluster.

**The cause.** `off` and narrower rights leave `nopass` among the rules. A first cluster that had deleted `default` before its backup began left the standby open too.

**The fix.** `default` follows the backup if it has the rules of a new cluster, or rules that a backup gave it. A backup never takes away its need for a password. Every user that is left unlike the backup's is named, including the one that the command logs in as.

**The test.** The script, and `a_standby_follows_the_default_user_unless_that_opens_what_its_operator_has_shut`.

**Wrong guesses.** To apply only what narrows would need a comparison of patterns, and would lock clients out after `off` and then `on`.

**The cost.** If the first cluster has no open `default`, commands to its standby need a login too.
