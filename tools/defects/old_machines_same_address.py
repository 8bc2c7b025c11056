"""As in old_machines_return, but the two nodes take their peer addresses with them, as with a floating IP address.
Reads may be refused, but none may miss the acknowledged keys. Only a new address counted as a move, so the copies
passed for rebooted (journal/bugs/old-disks/old-machines-same-address.md). The control starts the new directories."""

from old_machines_return import Moving, check
from rig import judge


class KeepingAddresses(Moving):
    port_shift = 0


judge(lambda: check(KeepingAddresses))
