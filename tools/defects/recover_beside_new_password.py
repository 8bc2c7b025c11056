"""As recover_beside_live_nodes, but the survivor is cut off and misses a change of the admin's password. The nodes that
are named as lost answer `recover` with WRONGPASS, and it must refuse. The control changes no password."""

from recover_beside_live_nodes import check
from rig import judge

judge(lambda: check("password"))
