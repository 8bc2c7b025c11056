"""As restarted_pair_outvotes, but every node is given the same --zone, as in one data centre. No key with an hour to live may go.

N8: one wrong clock is outvoted.

Cause: `share_zone` (core/node/src/wall_clocks/machines.rs) needs a second zone. The control leaves out the restarts."""

from rebooted_host_outvotes import Containers
from restarted_pair_outvotes import check
from rig import judge

flags = Containers.flags
Containers.flags = lambda self, node: {**flags(self, node), "--zone": "dc1"}
judge(check)
