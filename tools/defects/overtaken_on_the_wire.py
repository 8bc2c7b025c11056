"""As in overtaken_redirect.py, a SET follows a GET to a node that is cut off, but the network holds it back for four
seconds, by when the node has ended the connection. The GET must not see the SET. The control's delay is one second."""

from overtaken_redirect import check
from rig import CONTROL, judge

judge(lambda: check(pause=0, delay=1 if CONTROL else 4))
