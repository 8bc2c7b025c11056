"""As restarted_pair_outvotes, but every node is given the same --zone, as in one data centre. No key with an hour to live may go.

N8. docs/known-bugs.md limits this bug to containers that "have no `--zone`".

Cause: `share_zone` (core/node/src/wall_clocks/machines.rs) needs a second zone. The control leaves out the restarts."""

import runpy

from rebooted_host_outvotes import Containers

flags = Containers.flags
Containers.flags = lambda self, node: {**flags(self, node), "--zone": "dc1"}
runpy.run_module("restarted_pair_outvotes")
