"""As in old_machines_same_address, but the new machines are clones: they have snapshots of the volumes, the same
/etc/machine-id, and the same hardware.
Reads may be refused, but none may miss the acknowledged keys. The clones see just what they would after
a reboot, and the old machines just what they would after a restart, and both are promised to serve
(journal/bugs/old-disks/old-machines-same-address.md). The control starts the new directories."""

import shutil

from old_machines_return import Moving, check
from rig import judge


class Cloning(Moving):
    port_shift = 0

    def copy_to_new_machine(self, node):
        """A snapshot keeps the files' fingerprint, and so does a renaming. The old machine has its evidence."""
        shutil.copytree(self.dir(node).rename(f"{self.dir(node)}.new"), self.dir(node))


if __name__ == "__main__":
    judge(lambda: check(Cloning))
