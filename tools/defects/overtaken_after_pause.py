"""As in overtaken_redirect.py, a SET follows a GET to a node that is cut off, and arrives a moment later. But the
node is paused for three seconds just before it does. The GET must not see the SET. The control leaves out the pause."""

from overtaken_redirect import check
from rig import CONTROL, judge

judge(lambda: check(pause=0 if CONTROL else 3, delay=0.2))
