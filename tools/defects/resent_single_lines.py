"""As in resent_short_lines.py, a client reads no reply until it has sent its whole pipeline, and sends it again if its
connection breaks. But it writes one INCR at a time, twenty a second. No key may be counted twice.

Its kernel has room for all the refusals, so the node sees just what it sees in stale_for_hours.py, and it hung up
(core/connections/src/clients/backlog.rs). The control leaves out the pause."""

from rig import judge
from standstills import count_once, in_pieces

judge(lambda: count_once([f"{{coins}}{n:01000}" for n in range(320)], in_pieces(1)))
