"""As in resent_after_hang_up.py, a client sends a whole pipeline of INCRs before it reads any reply, and sends it
again if its connection breaks. But its link is fast, and it writes its commands as it makes them, fifty at a
time. The node is paused for three seconds. Writes may be refused, but no key may be counted twice.
A node takes a connection whose reads end lines for a shared one, and hangs up on it 3 seconds after a standstill
(core/connections/src/clients.rs). The control leaves out the pause."""

from rig import judge
from standstills import count_once, in_pieces

judge(lambda: count_once([f"{{coins}}{n:0100}" for n in range(10_000)], in_pieces(50)))
