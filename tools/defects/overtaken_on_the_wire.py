"""As in overtaken_redirect.py, a SET follows a GET that is answered MOVED, but the network holds it back for four
seconds, and the client sees the MOVED no sooner. The GET must not see the SET.
The node has closed the connection by then (core/redis/src/session/redirects.rs), so the client sends both again,
each by itself. The control's delay is one second."""

from overtaken_redirect import check
from rig import CONTROL, judge

judge(lambda: check(pause=0, delay=1 if CONTROL else 4))
