"""As in overtaken_redirect.py, a SET follows a GET that is answered MOVED, and arrives a moment later. But the node
is paused for three seconds just before it does. The GET must not see the SET.
The node counted the pause towards the time for which a redirected connection stays open
(core/redis/src/session/redirects.rs), so it closed the connection with the SET unanswered, and the client sent that
again apart from the GET. The control leaves out the pause."""

from overtaken_redirect import check
from rig import CONTROL, judge

judge(lambda: check(pause=0 if CONTROL else 3, delay=0.2))
