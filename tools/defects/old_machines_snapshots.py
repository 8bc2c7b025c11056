"""As in old_machines_cloned, but each machine has an /etc/machine-id of its own, and only the volumes are snapshots.
No read may miss the acknowledged keys. Only a new address counted as a move
(journal/bugs/old-disks/old-machines-same-address.md). The control starts the new directories."""

import ctypes
import os
import subprocess

from old_machines_cloned import Cloning
from old_machines_return import check
from rig import Skipped, judge, unshare

CLONE_NEWNS = 0x20000


class OwnIds(Cloning):
    def options(self, node):
        name = self.root / f"machine{node}{'.new' * (node in self.moved)}"
        name.write_text(name.name)

        def enter_machine():
            if ctypes.CDLL(None).unshare(CLONE_NEWNS):
                raise OSError("unshare failed")
            subprocess.run(["mount", "--bind", name, "/etc/machine-id"], check=True)

        return {"preexec_fn": enter_machine}


def check_with_ids():
    unshare("-m", "mount")
    if not os.path.exists("/etc/machine-id"):
        raise Skipped("needs /etc/machine-id")
    check(OwnIds)


judge(check_with_ids)
