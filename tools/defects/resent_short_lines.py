"""resent_whole_lines.py with short keys. A client writes one pipeline of INCRs as it makes them, fifty at a time, reads no
reply until the end, and sends it again if its connection breaks. The node is paused for three seconds.

docs/reference/commands.md: the node "does not close one that may be sending a single long pipeline, since its client
might repeat all of that". Instead it hangs up after nine seconds, and the INCRs from before the pause are made twice.

Cause: 32 arrivals of whole commands within 4 KiB pass for many callers (core/connections/src/clients/backlog.rs).
resent_whole_lines.py passes only because its keys have 107 bytes. The control leaves out the pause."""

from rig import judge
from standstills import count_once, in_pieces

judge(lambda: count_once([f"{{coins}}{n}" for n in range(16_000)], in_pieces(50), checked=9000))
