"""As in old_machines_cloned, with one /etc/machine-id, but each machine has a network card of its own, as the clones
of a virtual machine do. No read may miss the acknowledged keys. Only the machine's ID and the files counted
(journal/bugs/old-disks/cloned-machine-id.md). The control starts the new directories."""

import ctypes
import subprocess

from old_machines_cloned import Cloning
from old_machines_return import check
from rig import judge, unshare

CLONE_NEWNS = 0x20000


class OwnCards(Cloning):
    def options(self, node):
        moved = node in self.moved
        interfaces = self.root / f"interfaces{node}{'.new' * moved}"
        (interfaces / "eth0" / "device").mkdir(parents=True, exist_ok=True)
        (interfaces / "eth0" / "addr_assign_type").write_text("0\n")
        (interfaces / "eth0" / "address").write_text(f"02:00:00:00:{moved:02}:{node:02}\n")

        def enter_machine():
            if ctypes.CDLL(None).unshare(CLONE_NEWNS):
                raise OSError("unshare failed")
            subprocess.run(["mount", "--bind", interfaces, "/sys/class/net"], check=True)

        return {"preexec_fn": enter_machine}


def check_with_cards():
    unshare("-m", "mount")
    check(OwnCards)


judge(check_with_cards)
