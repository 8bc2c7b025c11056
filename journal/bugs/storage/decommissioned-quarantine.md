# A decommissioned node overlooked its quarantine

A decommissioned node said that its directory could be deleted although files in its quarantine had not been compared with the forks, and it now names them instead.

**How it showed.** It was found by reading the code. A node's files become unusable, it rejoins, and it is decommissioned before the cluster is whole again. Its last line said that the directory may be deleted.

**The cause.** That line was held back only by files that were already set aside. A set in the quarantine [is compared with the forks](../old-disks/unusable-witness.md) only when it is about to be deleted.

**The fix.** While any set is in the quarantine, the last line names it, and does not say that the directory may be deleted. The runbook says what to do. Nothing but an operator deletes the directory of a decommissioned node.

**The test** is `a_decommissioned_directory_is_needed_while_it_has_files_in_quarantine`, and the mutant is `decommissioned_quarantine`.

**The cost.** The set is not compared at that point, so the operator may be asked about one that holds nothing of value.
