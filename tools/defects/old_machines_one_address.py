"""As in old_machines_return, but C takes its peer address with it. The two wait, and `status` must say to erase the
leftovers before a disk is trusted. It named C, which passes for rebooted, and said only to bring back a missing replica
or to trust that disk (journal/bugs/old-disks/old-machines-return.md). The control starts the new directories."""

from old_machines_return import C, Moving, check
from rig import judge


class KeepingOneAddress(Moving):
    def peer_port(self, node):
        return super().peer_port(node) - self.port_shift * (node == C and node in self.moved)


judge(lambda: check(KeepingOneAddress))
