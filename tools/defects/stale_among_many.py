"""As in stale_for_callers.py, four callers that share a connection each wait for the replies to a long pipeline, and
their node is paused. But it has nine hundred other connections. Within ten seconds new writes must be taken again.
The node withheld no more replies than an even share of its spare memory, counting the idle connections too
(core/connections/src/clients.rs), so these callers never fell quiet. The control leaves out the pause."""

from rig import judge
from standstills import serve_callers_again

judge(lambda: serve_callers_again(idle=900))
